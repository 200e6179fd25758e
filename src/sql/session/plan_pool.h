// Plans that the sessions of one loop use in turn. A plan keeps scratch buffers, so it serves one execution at a time,
// but the one that was returned last is still in the processor's cache. See journal/decisions/cold_sessions.md.
#pragma once

#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/node_hash_map.h"
#include "runtime/event_loop.h"
#include "sql/statements/plan.h"

namespace hexad::sql {

// What a statement takes and returns. It stays the same when the statement is planned again.
struct StatementSignature {
  std::vector<TypeId> parameter_types;
  std::vector<ResultColumn> result_columns;
};

// All inputs of planning, for a plan with Plan::is_shareable. It owns nothing.
struct PlanKey {
  bool operator==(const PlanKey& other) const;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const PlanKey& key) {
    return Hash::combine(std::move(hash), absl::string_view(key.text.data(), key.text.size()), key.catalog_version);
  }

  std::string_view text;
  std::span<const TypeId> declared_types;
  // The rest is unset for a transaction statement.
  uint64_t catalog_version = 0;
  TimeZone time_zone;
  IntervalStyle interval_style = IntervalStyle::kPostgres;
  // The setting, and the value of its "$user".
  std::span<const std::string> search_path;
  std::string_view user;
};

// What all plans with one key have in common. Immutable, so it may be used on any loop.
class SharedStatement {
 public:
  // `plan` was made from `syntax`, whose text is that of `key`.
  SharedStatement(const PlanKey& key, std::shared_ptr<const ParsedStatement> syntax, const Plan& plan,
                  std::shared_ptr<const StatementSignature> signature);
  SharedStatement(const SharedStatement&) = delete;
  SharedStatement& operator=(const SharedStatement&) = delete;

  [[nodiscard]] const PlanKey& GetKey() const { return key_; }

  const std::shared_ptr<const ParsedStatement> syntax;
  // Cannot be executed. Its stamp is that of the session that made the first plan.
  const std::shared_ptr<Plan> description;
  const std::shared_ptr<const StatementSignature> signature;

 private:
  const std::vector<TypeId> declared_types_;
  const std::vector<std::string> search_path_;
  const std::string user_;
  PlanKey key_;
};

// The plans with one key on one loop. Any loop may read the constants, and release a reference.
struct PlanGroup {
  const EventLoop* const loop;
  const std::shared_ptr<const SharedStatement> statement;
  std::vector<std::shared_ptr<Plan>> idle_plans;
  size_t lease_count = 0;
  // An upper bound of the statements that refer to the group, which limits `idle_plans`.
  size_t member_count = 0;
};

// The use of a plan by one execution. It ends within its transaction, and so on the loop on which it began.
class PlanLease {
 public:
  PlanLease() = default;
  // For a session's own plan.
  explicit PlanLease(std::shared_ptr<Plan> plan) : plan_(std::move(plan)) {}
  // Gives `plan` to `group` at the end.
  PlanLease(std::shared_ptr<Plan> plan, PlanGroup& group, const ExecutionContext& context)
      : plan_(std::move(plan)), group_(&group), context_(&context) {
    ++group.lease_count;
  }
  PlanLease(PlanLease&& other) noexcept { *this = std::move(other); }
  PlanLease& operator=(PlanLease&& other) noexcept {
    Release();
    plan_ = std::move(other.plan_);
    group_ = std::exchange(other.group_, nullptr);
    context_ = other.context_;
    return *this;
  }
  ~PlanLease() { Release(); }

  // Null if the lease is empty.
  [[nodiscard]] Plan* GetPlan() const { return plan_.get(); }
  Plan* operator->() const { return plan_.get(); }
  [[nodiscard]] bool IsShared() const { return group_ != nullptr; }
  void Release() {
    if (group_ != nullptr) ReturnPlan();
    plan_.reset();
  }

 private:
  void ReturnPlan();

  std::shared_ptr<Plan> plan_;
  PlanGroup* group_ = nullptr;
  const ExecutionContext* context_ = nullptr;
};

// The groups of one loop, to which it belongs. It keeps those of closed statements for a while, because many clients
// parse the same text for each execution.
class PlanPool {
 public:
  // Of the syntax, the plan and the tables' definitions. A larger statement keeps a plan of its own.
  static constexpr size_t kMaxStatementBytes = size_t{128} << 10;

  // Roughly what a group with one plan keeps alive.
  static size_t EstimateBytes(const ParsedStatement& syntax, const Plan& plan);

  // The caller becomes a member of the result. The first returns null if there is no such group.
  std::shared_ptr<PlanGroup> JoinGroup(const PlanKey& key);
  std::shared_ptr<PlanGroup> JoinOrAddGroup(const std::shared_ptr<const SharedStatement>& statement);

 private:
  // Removes the groups that nothing refers to, and the surplus plans of the others.
  void RemoveUnusedGroups();

  absl::flat_hash_map<PlanKey, std::shared_ptr<PlanGroup>> groups_;
  // Of the groups that the last removal left, and of those added since.
  size_t kept_bytes_ = 0;
  size_t added_bytes_ = 0;
};

// Thread-safe.
class PlanPools {
 public:
  PlanPool& GetPool(const EventLoop* loop) {
    const std::scoped_lock lock(mutex_);
    return pools_[loop];
  }

 private:
  std::mutex mutex_;
  absl::node_hash_map<const EventLoop*, PlanPool> pools_;
};

}  // namespace hexad::sql
