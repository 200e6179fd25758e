// Creates, changes and drops sequences, also those of serial and identity columns.
#pragma once

#include <optional>

#include "sql/ddl/schema_change.h"

namespace hexad::sql {

// Returns the sequence as of when it is locked. Returns std::nullopt if nothing has that name, and throws 42809 if a
// relation of another kind has.
std::optional<Sequence> LockSequence(ExecutionContext& context, QualifiedName name,
                                     engine::TreeLockMode mode = engine::TreeLockMode::kWriteExclusive);
void StoreSequence(ExecutionContext& context, const Sequence& sequence);
// Locks, changes and stores a sequence that a locked table owns.
void ChangeSequence(ExecutionContext& context, Oid oid, absl::FunctionRef<void(Sequence&)> change);
// For such a sequence too. Its next value becomes its first.
void RestartSequence(ExecutionContext& context, Oid oid);

// Makes the column own a new sequence, and draw its default from it.
void CreateColumnSequence(Binder& binder, const Table& table, Column& column, ast::List options);
void ChangeIdentitySequence(Binder& binder, const Column& column, ast::List options, std::optional<TypeId> type);

// `sequence` is locked exclusively. Both throw 2BP01 as DropDependents does.
void DropSequence(ExecutionContext& context, const Sequence& sequence, bool is_cascade);
// For a sequence whose column is gone.
void DropOwnedSequence(ExecutionContext& context, Oid oid, bool is_cascade);
// Whether a column of `table` owns it.
bool OwnsSequence(const Table& table, Oid oid);

}  // namespace hexad::sql
