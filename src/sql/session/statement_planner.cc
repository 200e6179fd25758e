#include "sql/session/statement_planner.h"

#include <algorithm>
#include <set>

#include "absl/cleanup/cleanup.h"
#include "runtime/probe.h"

namespace hexad::sql {
namespace {

bool IsTransactionStatement(const ParsedStatement& syntax) {
  return syntax.GetRoot().node_case == HEXAD_AST_KIND(TRANSACTION_STMT);
}

// A table that a statement names twice has two uses if they were resolved in different versions of the catalog.
std::set<Oid> ListTableOids(const Plan& plan) {
  std::set<Oid> oids;
  for (const TableUse& use : plan.table_uses) oids.insert(use.table->oid);
  return oids;
}

bool HaveSameTables(const Plan& left, const Plan& right) {
  return left.table == right.table && ListTableOids(left) == ListTableOids(right);
}

// A read lock does not keep a table from getting an index.
bool HasOnlyDefinitionsOf(const Plan& plan, const Plan& description) {
  return std::ranges::all_of(plan.table_uses, [&description](const TableUse& use) {
    return std::ranges::any_of(description.table_uses,
                               [&use](const TableUse& other) { return use.catalog->IsEquivalentTo(*other.catalog); });
  });
}

}  // namespace

PlanPool& StatementPlanner::GetPool() {
  if (pool_ == nullptr || pool_loop_ != EventLoop::GetCurrent()) {
    pool_loop_ = EventLoop::GetCurrent();
    pool_ = &pools_.GetPool(pool_loop_);
  }
  return *pool_;
}

std::optional<PlanKey> StatementPlanner::MakeKey(const ParsedStatement& syntax, std::span<const TypeId> declared_types,
                                                 const Catalog* catalog) {
  const ExecutionContext& context = state_.context;
  if (!syntax.IsWholeQuery() || syntax.GetMemoryBytes() > PlanPool::kMaxStatementBytes) return std::nullopt;
  PlanKey key{.text = syntax.GetQueryText(), .declared_types = declared_types};
  if (IsTransactionStatement(syntax)) return key;
  if (!IsDataStatement(syntax) || context.catalog.HasOwnChanges() || context.max_usable_index_count != SIZE_MAX) {
    return std::nullopt;
  }
  key.catalog_version = context.catalog.GetVersion();
  if (catalog != nullptr && context.catalog.GetPart(catalog->key).get() != catalog) return std::nullopt;
  const SettingValues& settings = context.settings.GetValues();
  key.time_zone = settings.time_zone;
  key.interval_style = settings.interval_style;
  key.search_path = *settings.search_path;
  key.user = settings.role.empty() ? context.session_options.user : settings.role;
  return key;
}

bool StatementPlanner::IsKeyCurrent(const PlanKey& key, const ParsedStatement& syntax) {
  return IsTransactionStatement(syntax) || state_.context.catalog.GetVersion() == key.catalog_version;
}

std::optional<StatementPlanner::Result> StatementPlanner::TryJoinGroup(const PlanKey& key,
                                                                       const ParsedStatement& syntax) {
  std::shared_ptr<PlanGroup> group = GetPool().JoinGroup(key);
  if (group == nullptr) return std::nullopt;
  const SharedStatement& shared = *group->statement;
  // The locks that planning would take.
  for (const TableUse& use : shared.description->table_uses) {
    if (!state_.context.transaction.TryLockTree(use.table->primary_key.tree, engine::TreeLockMode::kRead)) {
      return std::nullopt;
    }
  }
  const CatalogStamp stamp = state_.context.catalog.RepeatLookups(shared.description->catalog_stamp);
  // Last, because any lookup can find a new version.
  if (!IsKeyCurrent(key, syntax)) return std::nullopt;
  RecordProbe("sql.plan_shared");
  return Result{shared.description, std::move(group), shared.signature, stamp};
}

StatementPlanner::Result StatementPlanner::FindOrCreatePlan(const std::shared_ptr<const ParsedStatement>& syntax,
                                                            std::span<const TypeId> declared_types,
                                                            const std::shared_ptr<const Catalog>& catalog,
                                                            bool may_share) {
  const std::optional<PlanKey> key = may_share ? MakeKey(*syntax, declared_types, catalog.get()) : std::nullopt;
  if (std::optional<Result> result = key ? TryJoinGroup(*key, *syntax) : std::nullopt) return *std::move(result);

  auto signature = std::make_shared<StatementSignature>();
  signature->parameter_types.assign(declared_types.begin(), declared_types.end());
  std::shared_ptr<Plan> plan = PlanStatement(state_, *syntax, signature->parameter_types, catalog);
  signature->result_columns = plan->result_columns;
  const CatalogStamp stamp = plan->catalog_stamp;
  if (!key || !plan->is_shareable || PlanPool::EstimateBytes(*syntax, *plan) > PlanPool::kMaxStatementBytes ||
      !IsKeyCurrent(*key, *syntax)) {
    return {std::move(plan), nullptr, std::move(signature), stamp};
  }
  const auto shared = std::make_shared<const SharedStatement>(*key, syntax, *plan, std::move(signature));
  std::shared_ptr<PlanGroup> group = GetPool().JoinOrAddGroup(shared);
  // Another session may have added the group while this one was planning. A plan refers to its own syntax.
  if (group->statement == shared) group->idle_plans.push_back(std::move(plan));
  return {shared->description, std::move(group), shared->signature, stamp};
}

void StatementPlanner::RunWithFormats(const TimeZone& time_zone, IntervalStyle interval_style,
                                      absl::FunctionRef<void()> plan_statement) {
  Settings& settings = state_.context.settings;
  if (settings.GetValues().time_zone == time_zone && settings.GetValues().interval_style == interval_style) {
    return plan_statement();
  }
  const Settings::State state = settings.GetState();
  auto values = std::make_shared<SettingValues>(*state.current);
  values->time_zone = time_zone;
  values->interval_style = interval_style;
  settings.RestoreState({std::move(values), state.after_commit});
  const absl::Cleanup restore_settings = [&] { settings.RestoreState(state); };
  plan_statement();
}

StatementPlanner::Result StatementPlanner::RebuildOwnPlan(const SessionStatement& statement,
                                                          const std::shared_ptr<const Catalog>& catalog) {
  Result result;
  RunWithFormats(statement.time_zone, state_.context.settings.GetValues().interval_style, [&] {
    result = FindOrCreatePlan(statement.syntax, statement.GetParameterTypes(), catalog, /*may_share=*/false);
  });
  return result;
}

PlanLease StatementPlanner::TryAddPlan(const SessionStatement& statement) {
  RecordProbe("sql.shared_plan_added");
  const SharedStatement& shared = *statement.group->statement;
  std::vector<TypeId> parameter_types(shared.GetKey().declared_types.begin(), shared.GetKey().declared_types.end());
  std::shared_ptr<Plan> plan;
  RunWithFormats(shared.GetKey().time_zone, shared.GetKey().interval_style,
                 [&] { plan = PlanStatement(state_, *shared.syntax, parameter_types, shared.description->catalog); });
  if (!state_.context.catalog.IsCurrent(statement.catalog_stamp)) return {};
  if (!HaveSameTables(*plan, *shared.description)) {
    throw Error(sql_state::kInternalError, "a current {} statement was planned for another table", plan->tag);
  }
  if (!HasOnlyDefinitionsOf(*plan, *shared.description)) return {};
  if (statement.group->idle_plans.empty() && NeedsSparePlan(*statement.group)) {
    statement.group->idle_plans.push_back(std::move(plan));
    return {};
  }
  return {std::move(plan), *statement.group, state_.context};
}

bool StatementPlanner::NeedsSparePlan(const PlanGroup& group) {
  return group.member_count > 1 && group.statement->description->table != nullptr;
}

}  // namespace hexad::sql
