// Gives a session's statements their plans: shared ones if possible, and otherwise their own.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "absl/cleanup/cleanup.h"
#include "sql/session/plan_pool.h"
#include "sql/session/session_statement.h"
#include "sql/statements/planner.h"

namespace hexad::sql {

// Its session's fiber owns it.
class StatementPlanner {
 public:
  struct Result {
    // With a group, only its description.
    std::shared_ptr<Plan> plan;
    std::shared_ptr<PlanGroup> group;
    std::shared_ptr<const StatementSignature> signature;
    CatalogStamp catalog_stamp;
  };

  StatementPlanner(const SessionState& state, PlanPools& pools) : state_(state), pools_(pools) {}

  // Joins the group of an equal statement, or else plans as PlanStatement does. It creates a group if `may_share`.
  Result FindOrCreatePlan(const std::shared_ptr<const ParsedStatement>& syntax, std::span<const TypeId> declared_types,
                          const std::shared_ptr<const Catalog>& catalog, bool may_share);
  // For a statement without a group: plans it with its literals in the time zone in which they were first read.
  Result RebuildOwnPlan(const SessionStatement& statement, const std::shared_ptr<const Catalog>& catalog);

  // Calls `give_hint` with a plan of `statement`, unless all are in use. A hint should not suspend, but if it does, no
  // other session gets that plan meanwhile.
  template <typename Function>
  void RunHint(const SessionStatement& statement, const Function& give_hint) {
    Plan* const plan = FindIdlePlan(statement);
    if (plan == nullptr) return;
    if (statement.group == nullptr) return give_hint(*plan);
    std::vector<std::shared_ptr<Plan>>& idle_plans = statement.group->idle_plans;
    std::shared_ptr<Plan> removed_plan = std::move(idle_plans.back());
    idle_plans.pop_back();
    const absl::Cleanup return_plan = [&] { idle_plans.push_back(std::move(removed_plan)); };
    give_hint(*plan);
  }

  // These two find nothing if all plans of the statement's group are in use. They never suspend.
  // The result is valid until the session suspends or leases a plan.
  Plan* FindIdlePlan(const SessionStatement& statement) {
    if (statement.group == nullptr) return statement.plan.get();
    if (statement.group->loop != EventLoop::GetCurrent()) [[unlikely]] {
      statement.group = GetPool().JoinOrAddGroup(statement.group->statement);
    }
    if (statement.group->idle_plans.empty()) return nullptr;
    Plan* const plan = statement.group->idle_plans.back().get();
    plan->SetSession(state_);
    return plan;
  }
  PlanLease TryLeasePlan(const SessionStatement& statement) {
    if (statement.group == nullptr) return PlanLease(statement.plan);
    if (FindIdlePlan(statement) == nullptr ||
        (statement.group->idle_plans.size() == 1 && NeedsSparePlan(*statement.group)))
      return {};
    PlanLease lease(std::move(statement.group->idle_plans.back()), *statement.group, state_.context);
    statement.group->idle_plans.pop_back();
    return lease;
  }
  // Follows an empty result of TryLeasePlan, for a statement whose table is locked and whose plan is up to date. Empty
  // if the catalog has changed since, or the plan has become the spare one. The statement is then brought up to date
  // again.
  PlanLease TryAddPlan(const SessionStatement& statement);

 private:
  PlanPool& GetPool();
  // A lease lasts through a statement's reads. Without an idle plan, the loop's other sessions could not announce their
  // keys meanwhile, and would read them one by one.
  static bool NeedsSparePlan(const PlanGroup& group);
  // Absent if other sessions cannot have an equal statement.
  std::optional<PlanKey> MakeKey(const ParsedStatement& syntax, std::span<const TypeId> declared_types,
                                 const Catalog* catalog);
  // False if the session's catalog has changed since MakeKey.
  bool IsKeyCurrent(const PlanKey& key, const ParsedStatement& syntax);
  // Absent if the group of `key` does not exist, or cannot be joined without a wait.
  std::optional<Result> TryJoinGroup(const PlanKey& key, const ParsedStatement& syntax);
  // Replaces the session's settings for reading literals while `plan_statement` runs.
  void RunWithFormats(const TimeZone& time_zone, IntervalStyle interval_style,
                      absl::FunctionRef<void()> plan_statement);

  const SessionState& state_;
  PlanPools& pools_;
  // That of `pool_loop_`, or null.
  PlanPool* pool_ = nullptr;
  const EventLoop* pool_loop_ = nullptr;
};

}  // namespace hexad::sql
