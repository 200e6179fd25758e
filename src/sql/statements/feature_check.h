// Finds the unsupported statements of a query string before any of it runs.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "sql/statements/planner.h"

namespace hexad::sql {

// Analyzes consecutive statements without executing them or taking a lock. Each sees the tables that the earlier ones
// would leave. Its session's fiber owns it.
class FeatureChecker {
 public:
  explicit FeatureChecker(const SessionState& session) : session_(session) {}

  // Throws 0A000 if `statement` is not supported, and may throw other errors that its execution would. A statement has
  // begun in the engine.
  void CheckStatement(const ParsedStatement& statement);
  // For a statement that need not be checked: only records the tables that it creates and drops. Throws likewise.
  void RecordSchemaChanges(const ParsedStatement& statement);

 private:
  struct Savepoint {
    std::string_view name;
    size_t change_count;
  };

  void CheckDrop(const ast::Drop& statement);
  void CheckCreateTable(Binder& binder, const ast::CreateTable& statement);
  void RecordTransactionControl(const ast::TransactionControl& statement);
  // The catalog in which `table_name` has its current meaning.
  std::shared_ptr<const Catalog> FindCatalog(QualifiedName table_name);
  void AddChange(Catalog catalog);
  void UndoChanges(size_t retained_count);

  const SessionState& session_;
  // For each created or dropped table, a catalog for each change, which holds that table alone or nothing.
  std::map<std::string, std::vector<std::shared_ptr<const Catalog>>> versions_;
  // The tables of the changes since the last COMMIT, in order.
  std::vector<std::string> uncommitted_changes_;
  std::vector<Savepoint> savepoints_;
};

// PostgreSQL would run the whole query, so a feature that is missing here must not leave half of it committed.
// `reset_statement_limits` precedes the check of each statement.
void RejectUnsupportedCommandsAfterCommit(const SessionState& session,
                                          std::span<const std::shared_ptr<const ParsedStatement>> statements,
                                          absl::FunctionRef<void()> reset_statement_limits);

}  // namespace hexad::sql
