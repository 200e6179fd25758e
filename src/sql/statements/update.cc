#include "absl/cleanup/cleanup.h"
#include "sql/access/table_scanner.h"
#include "sql/access/table_writer.h"
#include "sql/statements/planner.h"
#include "sql/statements/write_plan.h"

namespace hexad::sql {
namespace {

class UpdatePlan final : public WritePlan {
 public:
  UpdatePlan(ExecutionContext& context, const Table& target, std::optional<Expression> filter,
             std::vector<Assignment> assignments, OutputList returning)
      : WritePlan("UPDATE", context, target, std::move(returning)),
        writer_(target, context, std::move(assignments)),
        scan_(target,
              {.filter = std::move(filter), .columns = ColumnSet(target.columns.size(), true), .locks_rows = true},
              context),
        scanner_(scan_, context, MakeChangeRequester()),
        moves_scanned_entries_(writer_.CanChangeEntries(*scan_.path.index)) {
    is_shareable = true;
    const bool has_one_key = scan_.ReadsOneKey();
    independent_key_count = has_one_key && !writer_.CanChangeOtherKeys() ? 1 : 0;
    can_defer_locks = has_one_key && !returns_rows && writer_.CanDeferLocks() && scan_.filter &&
                      !CallsVolatileFunction(*scan_.filter);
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
  [[nodiscard]] size_t GetBufferBytes() const override {
    return scanner_.GetBufferBytes() + writer_.GetBufferBytes() + GetReturnedRowBytes();
  }

 private:
  RowRequester::ChangeRequester MakeChangeRequester() {
    if (!writer_.CanChangeOtherKeys()) return nullptr;
    return [this](std::string_view key, std::span<Value> row) { writer_.RequestUpdateReads(key, row); };
  }

  void WriteRows() override {
    scanner_.Open();
    const absl::Cleanup close_scanner = [this] { scanner_.Close(); };
    if (!moves_scanned_entries_) {
      while (scanner_.ReadLockedRow()) UpdateCurrentRow();
      return;
    }
    // The scan could meet an updated row again at its new position, so it finishes before the first write.
    std::vector<std::string> keys;
    MemoryBudget budget(GetContext(), "an UPDATE of the columns that it scans by");
    while (scanner_.ReadLockedRow()) budget.AddBytes(keys.emplace_back(scanner_.GetKey()).size() + sizeof(std::string));
    for (const std::string& key : keys) {
      if (scanner_.LockRow(key)) UpdateCurrentRow();
    }
  }

  void UpdateCurrentRow() {
    writer_.UpdateRow(scanner_.GetKey(), scanner_.GetRow());
    OnRowWritten(scanner_.GetRow());
  }

  TableWriter writer_;
  ScanPlan scan_;
  TableScanner scanner_;
  bool moves_scanned_entries_;
};

}  // namespace

std::unique_ptr<Plan> PlanUpdate(Binder& binder, const ast::Update& update) {
  const Table& table = binder.ResolveTable(*update.relation);
  binder.AddToScope(table, *update.relation);
  std::optional<Expression> filter = binder.BindCondition(update.where_clause, "WHERE");
  OutputList returning = binder.BindOutputs(HEXAD_AST_LIST(update, returning_list));
  std::vector<Assignment> assignments = binder.BindAssignments(HEXAD_AST_LIST(update, target_list), table);
  binder.RequirePrivileges(table, privilege::kUpdate | binder.TakeColumnPrivileges());
  return std::make_unique<UpdatePlan>(binder.GetContext(), table, std::move(filter), std::move(assignments),
                                      std::move(returning));
}

}  // namespace hexad::sql
