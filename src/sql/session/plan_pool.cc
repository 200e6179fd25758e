#include "sql/session/plan_pool.h"

#include <algorithm>

#include "runtime/probe.h"

namespace hexad::sql {
namespace {

// A plan that an execution has left larger is not kept.
constexpr size_t kMaxIdleScratchBytes = size_t{32} << 10;
// Unused groups are removed once the added ones have this size, and that of the others.
constexpr size_t kMinAddedBytesBeforeRemoval = size_t{4} << 20;

}  // namespace

bool PlanKey::operator==(const PlanKey& other) const {
  return catalog_version == other.catalog_version && text == other.text &&
         std::ranges::equal(declared_types, other.declared_types) && time_zone == other.time_zone &&
         interval_style == other.interval_style && std::ranges::equal(search_path, other.search_path) &&
         user == other.user;
}

SharedStatement::SharedStatement(const PlanKey& key, std::shared_ptr<const ParsedStatement> syntax, const Plan& plan,
                                 std::shared_ptr<const StatementSignature> signature)
    : syntax(std::move(syntax)),
      description(std::make_shared<PlanDescription>(plan)),
      signature(std::move(signature)),
      declared_types_(key.declared_types.begin(), key.declared_types.end()),
      search_path_(key.search_path.begin(), key.search_path.end()),
      user_(key.user),
      key_(key) {
  key_.declared_types = declared_types_;
  key_.search_path = search_path_;
  key_.user = user_;
}

void PlanLease::ReturnPlan() {
  PlanGroup& group = *std::exchange(group_, nullptr);
  --group.lease_count;
  plan_->expression_bytes += context_->expression_bytes;
  if (group.idle_plans.size() < group.member_count &&
      plan_->expression_bytes + plan_->GetBufferBytes() <= kMaxIdleScratchBytes) {
    group.idle_plans.push_back(std::move(plan_));
  }
}

size_t PlanPool::EstimateBytes(const ParsedStatement& syntax, const Plan& plan) {
  size_t byte_count = syntax.GetMemoryBytes() + plan.memory_bytes;
  if (plan.table != nullptr) byte_count += plan.catalog->stored_entry.size();
  for (const TableUse& use : plan.table_uses) byte_count += use.catalog->stored_entry.size();
  return byte_count;
}

std::shared_ptr<PlanGroup> PlanPool::JoinGroup(const PlanKey& key) {
  const auto entry = groups_.find(key);
  if (entry == groups_.end()) return nullptr;
  // The pool's own reference stands for the new member.
  entry->second->member_count = entry->second.use_count();
  return entry->second;
}

std::shared_ptr<PlanGroup> PlanPool::JoinOrAddGroup(const std::shared_ptr<const SharedStatement>& statement) {
  if (!groups_.contains(statement->GetKey())) {
    if (added_bytes_ >= std::max(kMinAddedBytesBeforeRemoval, kept_bytes_)) RemoveUnusedGroups();
    added_bytes_ += EstimateBytes(*statement->syntax, *statement->description);
    groups_.emplace(statement->GetKey(),
                    std::make_shared<PlanGroup>(PlanGroup{.loop = EventLoop::GetCurrent(), .statement = statement}));
  }
  return JoinGroup(statement->GetKey());
}

void PlanPool::RemoveUnusedGroups() {
  RecordProbe("sql.plan_groups_removed");
  kept_bytes_ = added_bytes_ = 0;
  for (auto entry = groups_.begin(); entry != groups_.end();) {
    PlanGroup& group = *entry->second;
    group.member_count = entry->second.use_count() - 1;
    if (group.member_count == 0 && group.lease_count == 0) {
      groups_.erase(entry++);
      continue;
    }
    group.idle_plans.resize(std::min(group.idle_plans.size(), group.member_count));
    kept_bytes_ += EstimateBytes(*group.statement->syntax, *group.statement->description);
    ++entry;
  }
}

}  // namespace hexad::sql
