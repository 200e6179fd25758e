#include "sql/executor/query_plan.h"

#include "sql/binder/query_binder.h"
#include "sql/executor/execution.h"
#include "sql/limits.h"
#include "sql/optimizer/optimizer.h"
#include "sql/parser/identifier.h"
#include "sql/statements/planner.h"
#include "sql/statements/row_buffer.h"

namespace hexad::sql {
namespace {

// For Plan::memory_bytes. A source or a query has a few nodes, and perhaps two scans.
constexpr size_t kBytesPerNode = 512;

class QueryStream final : public RowStream {
 public:
  explicit QueryStream(const Program& program) : execution_(program), row_(program.result.count) {
    const Execution::Activation activation(execution_);
    root_ = program.root->CreateOperator(execution_);
    root_->Open();
  }

  const Row* ReadRow() override {
    const Execution::Activation activation(execution_);
    if (!root_->ReadRow()) return nullptr;
    size_t string_bytes = 0;
    for (size_t index = 0; index < row_.size(); ++index) {
      const Value& value = row_[index] = execution_.slots[execution_.program.result[index]];
      if (const auto* bytes = std::get_if<std::string>(&value)) CheckResultRowSize(string_bytes += bytes->size());
    }
    return &row_;
  }

  [[nodiscard]] bool IsIsolatedFromLaterStatements() const override { return false; }
  [[nodiscard]] size_t GetBufferBytes() const override { return execution_.GetBufferBytes(); }

 private:
  Execution execution_;
  std::unique_ptr<Operator> root_;
  Row row_;
};

std::string_view GetCommandTag(const Query& query) {
  if (!query.write) return "SELECT";
  return query.write->kind == Write::Kind::kInsert   ? "INSERT 0"
         : query.write->kind == Write::Kind::kUpdate ? "UPDATE"
                                                     : "DELETE";
}

size_t EstimateBytes(const Node* node) {
  if (node == nullptr) return 0;
  size_t byte_count =
      kBytesPerNode + sizeof(Slot) * (node->output_slots.GetSlots().size() + node->free_slots.GetSlots().size());
  for (const NodePointer& child : node->children) byte_count += EstimateBytes(child.get());
  return byte_count;
}

class QueryPlan final : public Plan {
 public:
  QueryPlan(Binder& binder, BoundStatement& statement)
      : Plan(statement.writes_rows  ? StatementClass::kWrite
             : statement.locks_rows ? StatementClass::kLockingRead
                                    : StatementClass::kRead,
             GetCommandTag(*statement.query), /*has_row_count=*/true),
        program_{.context = &binder.GetContext(), .slot_types = binder.GetSlotTypes()} {
    result_columns = statement.query->columns;
    returns_rows = !statement.query->write || !result_columns.empty();
    is_lock_wait_forbidden = statement.is_lock_wait_forbidden;
    table_uses = std::move(statement.table_uses);
    // The nodes of a write keep their session.
    is_shareable = statement_class != StatementClass::kWrite && !table_uses.empty();
    Optimizer(statement, program_).PlanStatement();
    memory_bytes = EstimateBytes(program_.root.get());
    for (const SubqueryPlan& subquery : program_.subqueries) memory_bytes += EstimateBytes(subquery.root.get());
    for (const CtePlan& cte : program_.ctes) memory_bytes += EstimateBytes(cte.root.get());
  }

  void SetSession(const SessionState& session) override { program_.context = &session.context; }

  // A write runs to completion before it returns its first row, so a row limit never leaves it half done.
  Outcome Execute() override {
    program_.context->has_loaded_first_pages = false;
    // An insertion or a function may wait before the first read.
    if (UsesTables()) program_.context->transaction.AcquireStatementSnapshot();
    auto stream = std::make_unique<QueryStream>(program_);
    if (statement_class != StatementClass::kWrite) return {.rows = std::move(stream)};
    auto rows = returns_rows ? std::make_unique<RowBuffer>(result_columns, *program_.context, "RETURNING") : nullptr;
    uint64_t row_count = 0;
    for (; const Row* row = stream->ReadRow(); ++row_count) {
      if (returns_rows) rows->AddRow(*row);
    }
    return {.row_count = row_count, .rows = std::move(rows)};
  }

  [[nodiscard]] const Program& GetProgram() const { return program_; }

 private:
  Program program_;
};

void DescribeNode(const Node& node, size_t depth, std::vector<std::string>& lines) {
  constexpr size_t kIndentWidth = 6;
  if (const std::string line = node.Describe(); !line.empty()) {
    lines.push_back(depth == 0 ? line : fmt::format("{:>{}}{}", "->  ", kIndentWidth * depth, line));
    ++depth;
  }
  for (const NodePointer& child : node.children) DescribeNode(*child, depth, lines);
}

std::vector<std::string> DescribeProgram(const Program& program) {
  std::vector<std::string> lines;
  DescribeNode(*program.root, 0, lines);
  for (const CtePlan& cte : program.ctes) {
    if (cte.root == nullptr) continue;
    lines.push_back("CTE " + QuoteIdentifier(cte.name));
    DescribeNode(*cte.root, 1, lines);
  }
  for (size_t number = 0; const SubqueryPlan& subquery : program.subqueries) {
    if (subquery.root == nullptr) continue;
    lines.push_back(fmt::format("SubPlan {}", ++number));
    DescribeNode(*subquery.root, 1, lines);
  }
  return lines;
}

class ExplainPlan final : public Plan {
 public:
  ExplainPlan(ExecutionContext& context, QueryPlan& plan)
      : Plan(StatementClass::kRead, "EXPLAIN", /*has_row_count=*/false),
        context_(context),
        lines_(DescribeProgram(plan.GetProgram())) {
    returns_rows = true;
    result_columns = {{"QUERY PLAN", {TypeId::kText}}};
    table_uses = std::move(plan.table_uses);
    for (TableUse& use : table_uses) use.locks_rows = false;
    for (const std::string& line : lines_) memory_bytes += line.capacity();
  }

  Outcome Execute() override {
    auto rows = std::make_unique<RowBuffer>(result_columns, context_, "EXPLAIN");
    for (const std::string& line : lines_) rows->AddRow({line});
    return {.rows = std::move(rows)};
  }

 private:
  ExecutionContext& context_;
  std::vector<std::string> lines_;
};

}  // namespace

std::unique_ptr<Plan> PlanQuery(Binder& binder, BoundStatement& statement) {
  return std::make_unique<QueryPlan>(binder, statement);
}

std::unique_ptr<Plan> PlanGeneralWrite(Binder& binder, const ast::Node& statement) {
  QueryBinder query_binder(binder);
  return PlanQuery(binder, query_binder.BindStatement(statement));
}

// A single-table plan chooses the same index as the general one that is shown.
std::unique_ptr<Plan> PlanExplain(Binder& binder, const PgQuery__ExplainStmt& statement) {
  for (const ast::Node* node : HEXAD_AST_LIST(statement, options)) {
    const std::string_view name = node->def_elem->defname;
    if (name != "costs" && name != "verbose") RejectFeature(fmt::format("EXPLAIN option {}", name));
  }
  QueryBinder query_binder(binder);
  QueryPlan plan(binder, query_binder.BindStatement(*statement.query));
  return std::make_unique<ExplainPlan>(binder.GetContext(), plan);
}

}  // namespace hexad::sql
