// When an etcd member whose log may be old can vote. No I/O. docs/protocol.md states the fault model, and
// journal/decisions/etcd_members.md has the proof.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "daemon/etcd/member_state.pb.h"

namespace hexad {

// Raises a term above any that a member can have forgotten, also in an election of which no other member has heard.
inline constexpr uint64_t kAdmissionTermMargin = uint64_t{1} << 20;

struct EtcdTopology {
  [[nodiscard]] size_t GetMajority() const { return member_count / 2 + 1; }

  size_t member_count = 0;
  size_t largest_site_member_count = 0;
};

// The members that have replied, each once.
using MemberStates = std::span<const pb::EtcdMemberState>;

struct SurveyCounts {
  // True if the newest of the logs has every committed entry.
  [[nodiscard]] bool IsReadQuorum() const { return log_count >= required_log_count; }

  // Replies with a log.
  size_t log_count = 0;
  // Replies without one, and silent members that were declared lost.
  size_t lost_count = 0;
  size_t required_log_count = 0;
};

SurveyCounts CountSurvey(const EtcdTopology& topology, MemberStates states);

// True if the log of `member` is from a former etcd: `states` show another cluster with a higher generation, which has
// a leader or the logs of a majority.
bool IsSuperseded(const EtcdTopology& topology, MemberStates states, const pb::EtcdMemberState& member);

// Logs of different clusters cannot be compared. In the result, superseded members are LOST, and the other members with
// a log of another cluster than `own` are omitted, as if they were silent, unless they have a leader.
std::vector<pb::EtcdMemberState> SelectComparableStates(const EtcdTopology& topology, MemberStates states,
                                                        const pb::EtcdMemberState& own);

struct StartDecision {
  enum class Action {
    kWait,
    // Start as ADMITTED, after raising the term to `term`.
    kAdmit,
    // Start as VERIFIED, after raising the term to `term`: a later term than any that it has forgotten has committed.
    kResume,
    // kResume follows once an admitted member has committed a write. kRejoin is safe too, but slower.
    kAwaitResume,
    // Have the others replace its identity, and start with an empty log.
    kRejoin,
  };

  Action action = Action::kWait;
  uint64_t term = 0;
};

// Decides for `own`, which is WAITING or LOST, and one of `states`. The replies may be of any age within this run, and
// each member may decide on different ones.
StartDecision DecideStart(const EtcdTopology& topology, MemberStates states, const pb::EtcdMemberState& own);

}  // namespace hexad
