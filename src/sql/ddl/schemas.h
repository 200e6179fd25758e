// Creates, changes and drops schemas.
#pragma once

#include <optional>
#include <vector>

#include "sql/ddl/schema_change.h"

namespace hexad::sql {

// Returns the schema as of when it is locked, or std::nullopt. Throws 42501 for a system schema.
std::optional<Schema> LockSchema(ExecutionContext& context, std::string_view name, engine::TreeLockMode mode);
// Throws 3F000 if there is no such schema.
Schema LockExistingSchema(ExecutionContext& context, std::string_view name, engine::TreeLockMode mode);
// Returns false if the name is taken. Throws 42939 for a reserved one.
bool InsertSchema(ExecutionContext& context, const Schema& schema);
void StoreSchema(ExecutionContext& context, const Schema& schema);

struct SchemaContents {
  std::vector<std::string> tables;
  std::vector<std::string> sequences;
  std::vector<std::string> types;
};
SchemaContents ListSchemaContents(ExecutionContext& context, std::string_view name);
// The schema is locked exclusively. Calls `remove_contents` until it is empty, because an object can get another name
// during a wait for its lock.
void EraseSchema(ExecutionContext& context, std::string_view name,
                 absl::FunctionRef<void(const SchemaContents&)> remove_contents);

}  // namespace hexad::sql
