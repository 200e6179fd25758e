#include "daemon/etcd/join_lock.h"

#include <algorithm>
#include <random>

#include "runtime/check.h"
#include "runtime/fiber.h"

namespace hexad {
namespace {

// The value is "NAME ID": the holder, and the identity that it replaces (0 if it had none).
constexpr const char* kLockKey = "/hexad/etcd_join_lock";
constexpr std::string_view kCommandPrefix = "command/";
constexpr Duration kHoldTimeout = 15s;
// Failing rejoins delay a command by at most 3 * kHoldTimeout.
constexpr Duration kCommandWaitTimeout = 4 * kHoldTimeout;
// How long a failing member may keep the lock against each kind of waiter. A change of holder restarts the time for all
// waiters, so the one with the shortest duration is next.
constexpr Duration kMaxHoldAgainstCommand = kHoldTimeout;
constexpr Duration kMaxHoldAgainstFirstRejoin = kHoldTimeout + 5s;
constexpr Duration kMaxHoldAgainstRepeatedRejoin = 2 * kHoldTimeout;
constexpr Duration kPollPeriod = 100ms;

std::string FormatHolder(const std::string& name, uint64_t old_id) { return fmt::format("{} {}", name, old_id); }

// No member has such a name.
std::string GenerateCommandName() {
  std::random_device random;
  return fmt::format("{}{:016x}", kCommandPrefix, std::uniform_int_distribution<uint64_t>()(random));
}

// Returns the lock's new revision. Does not wait for a holder named `member_name` or `preempted_name`.
absl::StatusOr<metadata::Revision> ClaimLock(metadata::KeyValueStore& store, const MemberLister& list_members,
                                             const std::string& member_name, const std::string& preempted_name,
                                             Duration max_hold_duration, Duration request_timeout, TimePoint deadline) {
  metadata::Revision seen_revision = 0;
  std::string seen_holder;
  TimePoint holder_time;
  const TimePoint min_preemption_time = GetTime() + 2 * kHoldTimeout;
  for (TimePoint seen_time;; Sleep(kPollPeriod)) {
    HEXAD_ASSIGN_OR_RETURN(const auto read, store.Execute({.reads = {{.key = kLockKey}}}, GetTime() + request_timeout));
    HEXAD_ASSIGN_OR_RETURN(const auto members, list_members(GetTime() + request_timeout));
    const metadata::KeyValue lock = read.reads[0].empty() ? metadata::KeyValue() : read.reads[0][0];
    if (std::exchange(seen_revision, lock.modified_revision) != lock.modified_revision) seen_time = GetTime();

    // etcd lists a member's name only once that member has started.
    const auto find_started_id = [&](const std::string& name) {
      const auto member = std::ranges::find(members, name, &metadata::EtcdMember::name);
      return member == members.end() ? uint64_t{0} : member->id;
    };
    const std::string holder = lock.value.substr(0, lock.value.find(' '));
    const uint64_t holder_id = find_started_id(holder);
    const bool has_holder_joined = holder_id != 0 && FormatHolder(holder, holder_id) != lock.value;
    if (std::exchange(seen_holder, holder) != holder) holder_time = GetTime();
    // A member whose rejoins keep failing renews the lock forever. It counts as one that has stopped.
    const bool is_rejoin_failing = !holder.starts_with(kCommandPrefix) &&
                                   GetTime() > std::max(min_preemption_time, holder_time + max_hold_duration);
    if (!holder.empty() && holder != member_name && holder != preempted_name && !is_rejoin_failing &&
        !has_holder_joined && GetTime() < seen_time + kHoldTimeout) {
      if (GetTime() < deadline) continue;
      return MakeError(absl::StatusCode::kDeadlineExceeded, "{} is still changing etcd's members", holder);
    }

    const metadata::KeyValueTransaction claim{
        .comparisons = {{kLockKey, lock.modified_revision}},
        .writes = {{.key = kLockKey, .value = FormatHolder(member_name, find_started_id(member_name))}}};
    HEXAD_ASSIGN_OR_RETURN(const auto result, store.Execute(claim, GetTime() + request_timeout));
    if (result.comparisons_held) return result.revision;
  }
}

}  // namespace

absl::Status AcquireJoinLock(metadata::KeyValueStore& store, const MemberLister& list_members,
                             const std::string& member_name, const std::string& peer_url, Duration request_timeout) {
  HEXAD_ASSIGN_OR_RETURN(const auto members, list_members(GetTime() + request_timeout));
  const bool has_failed_rejoin = std::ranges::any_of(members, [&peer_url](const metadata::EtcdMember& member) {
    return member.name.empty() && std::ranges::count(member.peer_urls, peer_url) > 0;
  });
  const Duration max_hold_duration = has_failed_rejoin ? kMaxHoldAgainstRepeatedRejoin : kMaxHoldAgainstFirstRejoin;
  return ClaimLock(store, list_members, member_name, /*preempted_name=*/"", max_hold_duration, request_timeout,
                   kNoDeadline)
      .status();
}

MemberChangeLock::MemberChangeLock(metadata::EtcdClient& etcd, std::string replaced_name, Duration request_timeout)
    : etcd_(etcd),
      replaced_name_(std::move(replaced_name)),
      holder_name_(GenerateCommandName()),
      request_timeout_(request_timeout) {}

absl::Status MemberChangeLock::AcquireLock() {
  HEXAD_ASSIGN_OR_RETURN(
      revision_, ClaimLock(etcd_, std::bind_front(&metadata::EtcdClient::ListMembers, &etcd_), holder_name_,
                           replaced_name_, kMaxHoldAgainstCommand, request_timeout_, GetTime() + kCommandWaitTimeout));
  return absl::OkStatus();
}

absl::Status MemberChangeLock::RenewLock() { return WriteValue(FormatHolder(holder_name_, 0)); }

void MemberChangeLock::ReleaseLock() {
  if (revision_ != 0) WriteValue("").IgnoreError();
  revision_ = 0;
}

absl::Status MemberChangeLock::WriteValue(const std::string& value) {
  const metadata::KeyValueTransaction update{.comparisons = {{kLockKey, revision_}},
                                             .writes = {{.key = kLockKey, .value = value}}};
  HEXAD_ASSIGN_OR_RETURN(const auto result, etcd_.Execute(update, GetTime() + request_timeout_));
  if (!result.comparisons_held) return absl::AbortedError("another command or member has taken the join lock");
  revision_ = result.revision;
  return absl::OkStatus();
}

}  // namespace hexad
