// A statement that is ready to execute. A plan serves one session at a time, so it keeps its scratch buffers.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "runtime/check.h"
#include "sql/expression/binder.h"

namespace hexad::sql {

struct SessionState;

// The rows of one execution. It refers to its plan, and must be destroyed before its transaction ends. Its session's
// fiber owns it.
class RowStream {
 public:
  virtual ~RowStream() = default;
  // Returns null after the last row. The row is valid until the next call.
  virtual const Row* ReadRow() = 0;
  // False if the remaining rows depend on the statement's engine::ReadView.
  [[nodiscard]] virtual bool IsIsolatedFromLaterStatements() const = 0;
  // Roughly the bytes that the stream holds, besides the returned row and what it charges to the work memory itself.
  [[nodiscard]] virtual size_t GetBufferBytes() const { return 0; }
};

enum class StatementClass {
  // COMMIT and ROLLBACK, the only statements that a failed transaction block accepts.
  kTransactionExit,
  // Acts on the session alone, and takes no snapshot.
  kSession,
  kRead,
  // SELECT FOR UPDATE.
  kLockingRead,
  kWrite,
  // Reads the latest committed state at either isolation level, and locks its tables itself.
  kSchema,
};

struct Outcome {
  // Unless `rows` is set, the count for the command tag.
  uint64_t row_count = 0;
  std::unique_ptr<RowStream> rows;
  // Replaces the plan's tag.
  std::string_view tag;
};

// A stored table of a plan that has several, or that may have.
struct TableUse {
  const Table* table = nullptr;
  // Owns `table`. The plan is valid only while this is the session's part for that table.
  std::shared_ptr<const Catalog> catalog;
  // The statement writes or locks its rows.
  bool locks_rows = false;
};

// Gives an INSERT the rows of its query, one at a time.
struct InsertSource {
  // Of type kUnknown for a literal or a parameter. The others are kOuterColumn.
  std::vector<Expression> values;
  // Set by the operator that runs the INSERT. Moves to the next row, and returns false after the last.
  std::function<bool()> read_row;
};

// The fiber of the session that is using it owns it.
class Plan {
 public:
  Plan(StatementClass statement_class, std::string_view tag, bool has_row_count)
      : statement_class(statement_class), tag(tag), has_row_count(has_row_count) {}
  Plan& operator=(const Plan&) = delete;
  virtual ~Plan() = default;

  // The session has begun the statement, and holds the shared lock of `table`.
  virtual Outcome Execute() = 0;
  // For a plan with `is_shareable`, which no execution is using: makes `session` the one that it acts on.
  virtual void SetSession(const SessionState& /*session*/) {}
  // For prefetching: the value of the index's column at `position` in the first row used, or null if unknown.
  [[nodiscard]] virtual const Expression* FindKeyExpression(const Index& /*index*/, size_t /*position*/) const {
    return nullptr;
  }
  // Makes the requests of engine::SpeculativeReader for the first rows, with the context's parameters. The plan may be
  // outdated, but is not executing. Throws what an execution would for those values.
  virtual void RequestReads() {}
  // Roughly the bytes of the row values that the plan keeps from its executions, besides those in its expressions.
  [[nodiscard]] virtual size_t GetBufferBytes() const { return 0; }
  [[nodiscard]] bool UsesTables() const { return table != nullptr || !table_uses.empty(); }

  StatementClass statement_class;
  // The command tag, without its row count.
  std::string_view tag;
  bool has_row_count;
  bool returns_rows = false;
  std::vector<ResultColumn> result_columns;
  // An INSERT whose returned rows follow from its parameters, the catalog and sequences, and from no stored row.
  bool has_bare_rows = false;
  // FOR UPDATE NOWAIT.
  bool is_lock_wait_forbidden = false;
  // It writes at most one row, whose key depends on no stored data, and it may run twice: see Session::TryDefer.
  bool can_defer_locks = false;
  // Unless it is zero, the statement reads only this many keys, all of which FindKeyExpression describes.
  size_t independent_key_count = 0;
  // The plan avoids indexes that were newer than one execution's snapshot, so the next execution plans again.
  bool is_temporary = false;
  // It only describes the statement, which must be planned again.
  bool is_discarded = false;
  // It depends on its session only through PlanKey and SetSession.
  bool is_shareable = false;
  // An estimate, before any execution.
  size_t memory_bytes = 0;
  // What executions have left in its expressions.
  size_t expression_bytes = 0;
  // The stored table that the statement uses, if any.
  const Table* table = nullptr;
  // Owns `table`. If it is set, the plan is valid only while this is the session's part for that table.
  std::shared_ptr<const Catalog> catalog;
  // Replaces `table` and `catalog` in a plan of sql/executor.
  std::vector<TableUse> table_uses;
  // Own the sequences that it reads as tables, which no lock keeps from changing during an execution.
  std::vector<std::shared_ptr<const Catalog>> sequence_catalogs;
  // Checked before each execution, so that they do not depend on the role that planned.
  std::vector<PrivilegeRequirement> requirements;
  // What else the names in the statement depend on, for the session that made the plan.
  CatalogStamp catalog_stamp;

 protected:
  Plan(const Plan&) = default;
};

// The fields of a plan, without the means to execute it.
class PlanDescription final : public Plan {
 public:
  using Plan::Plan;
  explicit PlanDescription(const Plan& plan) : Plan(plan) {}

  Outcome Execute() override {
    HEXAD_CHECK(false, "the description of a plan for {} was executed", tag);
    return {};
  }
};

// A statement that needs no planning, and returns neither rows nor a count.
class CommandPlan final : public Plan {
 public:
  CommandPlan(StatementClass statement_class, std::string_view tag, std::function<void()> run)
      : Plan(statement_class, tag, /*has_row_count=*/false), run_(std::move(run)) {}

  Outcome Execute() override {
    run_();
    return {};
  }

 private:
  std::function<void()> run_;
};

// The planners of data statements, each in the file of its statement.
std::unique_ptr<Plan> PlanSelect(Binder& binder, const ast::Node& select);
std::unique_ptr<Plan> PlanInsert(Binder& binder, const ast::Insert& insert);
// As a part of a larger plan. `source` is null unless HasQuery(insert).
std::unique_ptr<Plan> PlanInsert(Binder& binder, const ast::Insert& insert, const Table& table,
                                 std::shared_ptr<InsertSource> source);
// Whether the rows come from anything but plain VALUES.
bool HasQuery(const ast::Insert& insert);
std::unique_ptr<Plan> PlanUpdate(Binder& binder, const ast::Update& update);
std::unique_ptr<Plan> PlanDelete(Binder& binder, const ast::Delete& deletion);
std::unique_ptr<Plan> PlanCopy(Binder& binder, const ast::Copy& copy);
// Reads `columns` of every row.
std::unique_ptr<Plan> PlanTableRead(ExecutionContext& context, const Table& table, std::span<const size_t> columns);

}  // namespace hexad::sql
