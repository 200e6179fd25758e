#include "volume/replica/forwarding_tree.h"

#include <algorithm>

#include "runtime/probe.h"

namespace hexad::volume {
namespace {

constexpr int kMaxDoublingCount = 8;
// A root in the writer's site saves one stream between sites. A replica there is preferred this many silence timeouts
// after its first fault.
constexpr int kRootPreferenceTimeoutCount = 4;
// A source that delivers some redo is left only at this multiple of `max_forwarding_lag`.
constexpr int kSlowSourceLagFactor = 3;
// Of a replica that has caught up since its last change of source. On overloaded machines every replica stalls now and
// then, and each change costs a TLS handshake.
constexpr int kMaxRecoveredChangeCount = 2;

Duration DoubleRepeatedly(Duration duration, int count) { return duration * (1 << std::min(count, kMaxDoublingCount)); }

}  // namespace

ForwardingTree::Member& ForwardingTree::AddMember(const pb::OpenRedoStream& request, Lsn position,
                                                  std::function<void()> handle_source_change, TimePoint now) {
  for (Member& member : members_) {
    if (member.request.replica() == request.replica()) member.request.clear_forwarder_address();
  }
  Member& member = members_.emplace_back(Member{.request = request,
                                                .start_position = position,
                                                .handle_source_change = std::move(handle_source_change),
                                                .position = position,
                                                .report_time = now,
                                                .fault_time = now});
  AssignSources(now);
  return member;
}

void ForwardingTree::RemoveMember(const Member& member, TimePoint now) {
  std::list<Member> removed;
  removed.splice(removed.end(), members_,
                 std::ranges::find_if(members_, [&](const Member& other) { return &other == &member; }));
  AssignSources(now);
}

void ForwardingTree::HandleReport(Member& member, const pb::ReplicaReport& report, TimePoint now) {
  const bool has_advanced =
      std::exchange(member.position, Lsn::FromValue(report.position())).GetValue() < report.position();
  member.report_time = now;
  member.is_receiving_transaction = report.is_receiving_transaction();
  if (IsAncestorReceivingNextTransaction(member, now)) member.upstream_receipt_time = now;
  const Duration lag = compute_lag_(member.position);
  if (lag <= options_.max_forwarding_lag) {
    const bool is_stable = now - member.source_change_time > options_.silence_timeout;
    member.source_change_count = std::min(member.source_change_count, is_stable ? 0 : kMaxRecoveredChangeCount);
  }
  // One report proves little: this process or the replica may just have been descheduled.
  if (lag <= options_.max_forwarding_lag * (has_advanced ? kSlowSourceLagFactor : 1) ||
      !IsWaitingForForwarder(member, report, now)) {
    member.starved_since = kNoDeadline;
  } else if (member.starved_since == kNoDeadline || member.starved_lag - lag > (now - member.starved_since) / 4) {
    // A replica that is catching up would otherwise take up to a whole backlog from the writer's link.
    member.starved_since = now;
    member.starved_lag = lag;
  } else if (now - member.starved_since >=
             DoubleRepeatedly(options_.max_forwarding_lag / 2, member.source_change_count)) {
    member.starved_since = kNoDeadline;
    RecordFaults(member, now);
  }
  AssignSources(now);
}

bool ForwardingTree::IsWaitingForForwarder(const Member& member, const pb::ReplicaReport& report, TimePoint now) const {
  if (member.source == nullptr || report.is_busy()) return false;
  return !member.is_receiving_transaction && now - options_.max_forwarding_lag > member.upstream_receipt_time;
}

// A replica forwards a transaction only once it has all of it. An ancestor that is ahead of `member` already has the
// one that `member` lacks, so what it receives is no reason to wait.
bool ForwardingTree::IsAncestorReceivingNextTransaction(const Member& member, TimePoint now) const {
  for (const Member* other = member.source; other != nullptr; other = other->source) {
    if (other->position > member.position) return false;
    if (other->is_receiving_transaction && now - other->report_time <= options_.max_forwarding_lag) return true;
  }
  return false;
}

void ForwardingTree::RecordFaults(Member& starved, TimePoint now) {
  const Duration lag = compute_lag_(starved.position);
  const Member* lagging = nullptr;
  for (const Member* other = starved.source; other != nullptr && compute_lag_(other->position) > lag / 2;) {
    lagging = std::exchange(other, other->source);
  }
  // A lagging forwarder that is starved itself is not the cause. Blaming it would only exchange the two, again and
  // again.
  for (Member& member : members_) {
    if (&member == lagging && member.starved_since != kNoDeadline &&
        now - member.report_time <= options_.max_forwarding_lag) {
      member.starved_since = kNoDeadline;
      return RecordFaults(member, now);
    }
  }
  const Member* faulty = lagging != nullptr ? lagging : starved.source;
  for (Member& member : members_) {
    if (&member == faulty) ++member.fault_count;
    // Silent replicas too, so that the loss of a site takes one change of the tree.
    if (&member == faulty || now - member.report_time > options_.max_forwarding_lag) member.fault_time = now;
  }
  if (lagging != nullptr) return RecordProbe("replica.forwarder_lagged");

  RecordProbe("replica.link_failed");
  const auto get_direct_duration = [&] { return DoubleRepeatedly(options_.silence_timeout, starved.link_fault_count); };
  if (starved.direct_until < now - 2 * get_direct_duration()) starved.link_fault_count = 0;
  starved.direct_until = now + get_direct_duration();
  ++starved.link_fault_count;
  // Either end may be the cause. The source keeps the better rank, or the two would exchange roles on the same link.
  starved.fault_time = now + Duration(1);
  ++starved.fault_count;
}

const ForwardingTree::Member* ForwardingTree::SelectForwarder(const std::string* site) const {
  const Member* best = nullptr;
  for (const Member& member : members_) {
    if (member.request.forwarder_address().empty() || (site != nullptr && member.request.site() != *site)) continue;
    if (best == nullptr || member.fault_time < best->fault_time) best = &member;
  }
  return best;
}

void ForwardingTree::AssignSources(TimePoint now) {
  const Member* root = SelectForwarder(&options_.site);
  if (root == nullptr ||
      now - root->fault_time <
          DoubleRepeatedly(kRootPreferenceTimeoutCount * options_.silence_timeout, root->fault_count)) {
    root = SelectForwarder(nullptr);
  }
  for (Member& member : members_) {
    // The root is also the forwarder of its own site.
    const Member* source = SelectForwarder(&member.request.site());
    if (source == nullptr || source == &member) source = root;
    if (source == &member || !member.request.accepts_source() || now < member.direct_until ||
        (source != nullptr && member.position < source->start_position)) {
      source = nullptr;
    }
    if (std::exchange(member.source, source) == source) continue;
    member.starved_since = kNoDeadline;
    ++member.source_change_count;
    member.source_change_time = now;
    member.handle_source_change();
  }
}

}  // namespace hexad::volume
