#include "absl/cleanup/cleanup.h"
#include "sql/access/table_scanner.h"
#include "sql/access/table_writer.h"
#include "sql/statements/planner.h"
#include "sql/statements/write_plan.h"

namespace hexad::sql {
namespace {

class DeletePlan final : public WritePlan {
 public:
  DeletePlan(ExecutionContext& context, const Table& target, ScanRequest request, OutputList returning)
      : WritePlan("DELETE", context, target, std::move(returning)),
        writer_(target, context),
        scan_(target, std::move(request), context),
        scanner_(scan_, context, MakeChangeRequester()) {
    is_shareable = true;
    independent_key_count = scan_.ReadsOneKey() && target.indexes.empty() ? 1 : 0;
  }

  void SetSession(const SessionState& session) override {
    SetContext(session.context);
    writer_.SetContext(session.context);
    scanner_.SetContext(session.context);
  }

  [[nodiscard]] const Expression* FindKeyExpression(const Index& index, size_t position) const override {
    return scan_.FindKeyExpression(index, position);
  }

  void RequestReads() override { scanner_.RequestReads(); }
  [[nodiscard]] size_t GetBufferBytes() const override { return scanner_.GetBufferBytes() + GetReturnedRowBytes(); }

 private:
  RowRequester::ChangeRequester MakeChangeRequester() {
    if (table->indexes.empty()) return nullptr;
    return [this](std::string_view key, std::span<Value> row) { writer_.RequestDeletionReads(key, row); };
  }

  void WriteRows() override {
    scanner_.Open();
    const absl::Cleanup close_scanner = [this] { scanner_.Close(); };
    while (scanner_.ReadLockedRow()) {
      writer_.DeleteRow(scanner_.GetKey(), scanner_.GetRow());
      OnRowWritten(scanner_.GetRow());
    }
  }

  TableWriter writer_;
  ScanPlan scan_;
  TableScanner scanner_;
};

}  // namespace

std::unique_ptr<Plan> PlanDelete(Binder& binder, const ast::Delete& deletion) {
  const Table& table = binder.ResolveTable(*deletion.relation);
  binder.AddToScope(table, *deletion.relation);
  ScanRequest request{.filter = binder.BindCondition(deletion.where_clause, "WHERE"),
                      .columns = ColumnSet(table.columns.size()),
                      .locks_rows = true};
  OutputList returning = binder.BindOutputs(HEXAD_AST_LIST(deletion, returning_list));
  binder.RequirePrivileges(table, privilege::kDelete | binder.TakeColumnPrivileges());
  for (const Expression& expression : returning.expressions) CollectColumns(expression, request.columns);
  for (const Index& index : table.indexes) index.CollectColumns(request.columns);
  if (table.primary_key.is_referenced) table.primary_key.CollectColumns(request.columns);
  return std::make_unique<DeletePlan>(binder.GetContext(), table, std::move(request), std::move(returning));
}

}  // namespace hexad::sql
