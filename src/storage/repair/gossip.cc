#include "storage/repair/gossip.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/log_only_base.h"
#include "runtime/backoff.h"
#include "runtime/fiber.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"
#include "storage/deltas/delta_policy.h"

namespace hexad::storage {
namespace {

// Half of RpcClient's idle timeout: a peer that has answered within this time is still connected.
constexpr Duration kConnectionLifetime = 60s;
// The log-only copies are trimmed in turn, each within this many gossip periods.
constexpr size_t kTrimPeriodCount = 16;
// Once every copy has been compared with no need for a round, and at least this many periods have passed, comparisons
// are this many times rarer.
constexpr size_t kMinIdlePeriodCount = 30;
constexpr size_t kIdleSlowdown = 10;
// They are also that rare for this many periods after a controller has listed the copies that lag.
constexpr int kTargetValidityPeriodCount = 3;
// With the log segment, no commit waits for a lagging copy, so they are then this many times rarer.
constexpr size_t kTargetSlowdown = 60;
// A copy that needs only one source connects to one more peer after each such delay.
constexpr Duration kConnectionHedgeDelay = 25ms;
// A round that waits for a silent peer notices a new target within this time. A recovery may be waiting for it.
constexpr Duration kTargetCheckPeriod = 50ms;
// How long a segment stays urgent after a controller has said so. Well above the controller's polling period.
constexpr Duration kUrgencyDuration = 5s;

// The copy is known to lack chunks that a peer should have.
bool IsBehind(const SegmentCopy& copy) { return copy.chain.GetHoleEnd().has_value() || copy.state.HasTarget(); }

bool MustFill(const SegmentCopy& copy) {
  return copy.state.IsFilling() || (IsBugInjected("verify_by_peers") && !copy.state.IsVerified());
}

bool IsIncomplete(const SegmentCopy& copy) { return copy.IsUsable() && (MustFill(copy) || IsBehind(copy)); }

bool NeedsConnection(const Peer& peer) {
  return !peer.is_connecting && peer.answer_time < GetTime() - kConnectionLifetime;
}

MemberSet SelectCompletePeers(std::span<const PeerCopy> peers) {
  MemberSet members = 0;
  for (const PeerCopy& peer : peers) {
    const pb::CopyState state = peer.description.status().state();
    if (state == pb::COPY_READY || state == pb::COPY_UNVERIFIED) members |= GetMemberBit(peer.member_index);
  }
  return members;
}

Lsn GetHighestScl(std::span<const PeerCopy> peers) {
  Lsn highest_scl;
  for (const PeerCopy& peer : peers) highest_scl = std::max(highest_scl, peer.GetScl());
  return highest_scl;
}

// True if a round need not wait for the peers that have not answered yet.
bool HasEnoughPeers(const SegmentCopy& copy, const QuorumRule& rule, std::span<const PeerCopy> peers) {
  if (copy.FollowsFullCopies()) return rule.IsWriteQuorum(SelectCompletePeers(peers) & rule.GetFullCopies());
  const Lsn tail = copy.chain.GetTail();
  // The answers may predate the records of a new target, so the next round should begin.
  return ((IsIncomplete(copy) && GetHighestScl(peers) > tail) || copy.gossip.HasNewTarget(tail)) &&
         rule.IsReadQuorum(SelectCompletePeers(peers));
}

// The copy knows what it lacks, so any peer that has it will do.
bool NeedsOneSource(const SegmentCopy& copy) {
  const Lsn required_lsn = copy.gossip.GetRequiredLsn();
  return !copy.state.IsFilling() &&
         (IsBehind(copy) || (copy.chain.GetTail() < required_lsn && required_lsn != Lsn::GetMax()));
}

bool HasSource(const SegmentCopy& copy, std::span<const PeerCopy> peers) {
  return NeedsOneSource(copy) && std::ranges::any_of(peers, [&](const PeerCopy& peer) {
           return peer.HasChunkAfter(copy.chain.GetTail()) &&
                  (IsBehind(copy) || peer.GetScl() >= copy.gossip.GetRequiredLsn());
         });
}

// The writer, or another round, has supplied all that this round was to fetch.
bool HasReachedRoundTarget(const SegmentCopy& copy) {
  return !IsIncomplete(copy) && copy.chain.GetTail() >= copy.gossip.GetRequiredLsn();
}

// Such a peer may be too slow for the load, although none of its requests times out.
bool IsBeingReplaced(const SegmentCopy& copy, const PeerCopy& peer) {
  return std::ranges::count(copy.failed_voter_ids, peer.description.status().copy_id()) > 0;
}

// The peers whose pages would extend the copy's chain.
std::vector<PeerCopy> SelectPageSources(const SegmentCopy& copy, const QuorumRule& rule,
                                        std::span<const PeerCopy> peers) {
  std::vector<PeerCopy> sources;
  std::ranges::copy_if(peers, std::back_inserter(sources), [&](const PeerCopy& peer) {
    return peer.GetBase() > copy.chain.GetTail() && !rule.GetMembers()[peer.member_index].log_only();
  });
  if (sources.empty() || !copy.HasPages()) return {};
  // A source that is itself behind the others' logs would make a second transfer certain.
  const Lsn highest_base = std::ranges::max(sources, {}, &PeerCopy::GetBase).GetBase();
  std::erase_if(sources, [&](const PeerCopy& source) { return source.GetScl() < highest_base; });
  // The transfer ends at the lowest base, and only its source may still have the redo above that.
  const auto is_being_replaced = [&](const PeerCopy& source) { return IsBeingReplaced(copy, source); };
  if (!copy.unfinished_transfer && std::ssize(sources) - std::ranges::count_if(sources, is_being_replaced) > 1) {
    std::erase_if(sources, is_being_replaced);
  }
  return sources;
}

// A log-only voter's base was derived as any other, and stays valid after the full copies that showed it have gone.
// Peers in the same volume epoch have reported a VDL at or above their bases, which `durable_lsn` includes.
std::optional<ChainPoint> FindHighestVoterBase(const QuorumRule& rule, std::span<const PeerCopy> peers,
                                               Lsn durable_lsn) {
  const MemberSet voters = SelectCompletePeers(peers) & rule.GetVoters() & ~rule.GetFullCopies();
  std::optional<ChainPoint> base;
  for (const PeerCopy& peer : peers) {
    if ((voters & GetMemberBit(peer.member_index)) == 0 || peer.GetBase() > durable_lsn) continue;
    if (!base || peer.GetBase() > base->lsn) base = peer.GetBasePoint();
  }
  return base;
}

const pb::Copy* FindCopyOnNode(const QuorumRule& rule, const pb::Copy& other_copy) {
  const auto member = std::ranges::find_if(rule.GetMembers(), [&](const pb::Copy& candidate) {
    return candidate.node() == other_copy.node() && candidate.incarnation() == other_copy.incarnation();
  });
  return member == rule.GetMembers().end() ? nullptr : &*member;
}

}  // namespace

Gossip::Gossip(CopyStore& store, const StorageOptions& options, PeerDirectory& peers, PageTransfer& transfer,
               DeltaWriter& delta_writer, const Materializer& materializer, EventLoop& background_loop)
    : store_(store),
      options_(options),
      peers_(peers),
      transfer_(transfer),
      materializer_(materializer),
      throttle_(store, options),
      delta_transfer_(store, delta_writer, materializer, background_loop, throttle_) {}

void Gossip::Start() {
  // It wakes at every change of the store, and a data node has no copy of the log.
  if (options_.is_log_node) log_trimmer_.Start();
  RepairIncompleteCopies();
  Spawn([this] {
    // The random start spreads the comparisons of nodes that have started together.
    for (size_t period_count = store_.GetIncarnation() % kTargetSlowdown;; ++period_count) {
      Sleep(options_.gossip_period);
      for (const auto& [segment, copy] : store_.GetCopies()) {
        if (IsIncomplete(*copy)) StartRounds(copy, Lsn());
      }
      TrimLogOnlyCopies();
      // Each comparison is likely to open a connection, whose handshake and buffers would dominate an idle node's cost.
      const bool is_idle = ++idle_period_count_ > std::max(store_.GetCopies().size(), kMinIdlePeriodCount);
      const bool has_targets = GetTime() - kTargetValidityPeriodCount * options_.gossip_period < target_list_time_;
      const size_t slowdown = has_targets && UsesLogSegment(store_.GetEpochs().GetVolumeEpoch()) ? kTargetSlowdown
                              : has_targets || is_idle                                           ? kIdleSlowdown
                                                                                                 : 1;
      if (period_count % slowdown == 0) Spawn([this] { CompareWithNextPeer(); });
    }
  });
}

// Picks a peer of the copy that was compared least recently, and compares all copies shared with that peer.
void Gossip::CompareWithNextPeer() {
  const std::vector<CopyPointer> copies = store_.ListCopies();
  if (copies.empty()) return;
  SegmentCopy& oldest =
      **std::ranges::min_element(copies, {}, [](const CopyPointer& copy) { return copy->gossip.comparison_time; });
  oldest.gossip.comparison_time = GetTime();
  std::vector<pb::Copy> candidates;
  std::ranges::copy_if(oldest.rule.GetMembers(), std::back_inserter(candidates),
                       [&](const pb::Copy& member) { return peers_.FindPeer(member.node()) != nullptr; });
  if (candidates.empty()) return;
  const pb::Copy& partner = candidates[oldest.gossip.comparison_count++ % candidates.size()];

  pb::CompareCopiesRequest request;
  *request.mutable_progress() = store_.GetEpochs().GetProgress();
  for (const CopyPointer& copy : copies) {
    const pb::Copy* member = FindCopyOnNode(copy->rule, partner);
    if (member != nullptr) *request.add_copies() = CreateCopyReference(copy->segment, member->id());
  }
  const std::shared_ptr<Peer> peer = peers_.FindPeer(partner.node());
  const auto reply = peer->gossip_client.Call<pb::CompareCopiesReply>(request, GetTime() + options_.comparison_timeout);
  if (!reply.ok()) return;
  store_.GetEpochs().AdoptProgress(reply->progress());
  for (const pb::CopyDescription& description : reply->copies()) {
    const auto entry = store_.GetCopies().find(description.status().segment());
    if (entry == store_.GetCopies().end()) continue;
    // A spare always lacks the newest log batches, and VDL is about to pass them.
    if (entry->first == kLogSegment && store_.GetEpochs().IsVolumeCommitting()) continue;
    RequestRecords(entry->second, Lsn::FromValue(description.status().scl()));
  }
}

void Gossip::TrimLogOnlyCopies() {
  std::vector<CopyPointer> copies = store_.ListCopies();
  const TimePoint min_offer_time = GetTime() - kTrimPeriodCount * options_.gossip_period;
  std::erase_if(copies, [&](const CopyPointer& copy) {
    return !copy->FollowsFullCopies() || !copy->IsUsable() || copy->gossip.IsRunning() ||
           copy->chain.GetTail() <= copy->chain.GetBase() || copy->gossip.base_offer_time > min_offer_time ||
           AwaitsController(*copy);
  });
  std::ranges::stable_sort(copies, {}, [](const CopyPointer& copy) { return copy->gossip.trim_time; });
  copies.resize((copies.size() + kTrimPeriodCount - 1) / kTrimPeriodCount);
  for (const CopyPointer& copy : copies) {
    copy->gossip.trim_time = GetTime();
    Spawn([this, copy] {
      const QuorumRule rule = copy->rule;
      const uint32_t membership_epoch = copy->membership_epoch;
      const Epoch epoch = store_.GetEpochs().GetEpoch();
      const std::vector<PeerCopy> peers = CompareWithPeers(*copy, rule, rule.GetFullCopies());
      // A running round advances the base itself.
      if (!copy->IsUsable() || store_.GetEpochs().GetEpoch() != epoch || !copy->gossip.TryStart()) return;
      AdvanceLogOnlyBase(*copy, rule, membership_epoch, peers);
      if (copy->gossip.IsRoundRequested()) RunRounds(*copy);
      copy->gossip.Finish();
    });
  }
}

void Gossip::RepairIncompleteCopies() {
  for (const auto& [segment, copy] : store_.GetCopies()) {
    if (IsIncomplete(*copy) && !copy->gossip.IsRunning()) StartRounds(copy, Lsn());
  }
}

void Gossip::HandleStatusRequest(const pb::NodeStatusRequest& request) {
  const EpochState& epochs = store_.GetEpochs();
  for (const pb::NodeStatusRequest::LogOnlyBase& base : request.log_only_bases()) {
    const CopyPointer copy = store_.FindCopy(base.segment(), base.copy_id());
    const ChainPoint point{Lsn::FromValue(base.lsn()), base.record_count()};
    // A fence reply promises every chunk above the VDL that this node has heard.
    if (copy != nullptr && copy->FollowsFullCopies() && copy->IsUsable() && base.volume_epoch() == epochs.GetEpoch() &&
        point.lsn <= epochs.GetDurableLsn()) {
      AdoptLogOnlyBase(copy, point);
    }
  }
  for (const SegmentId segment : request.urgent_segments()) {
    const auto entry = store_.GetCopies().find(segment);
    if (entry != store_.GetCopies().end()) entry->second->urgency_deadline = GetTime() + kUrgencyDuration;
  }
  if (request.has_all_catch_up_targets()) target_list_time_ = GetTime();
  for (const pb::NodeStatusRequest::CatchUpTarget& target : request.catch_up_targets()) {
    const auto entry = store_.GetCopies().find(target.segment());
    if (entry == store_.GetCopies().end()) continue;
    entry->second->gossip.is_urgent = target.is_urgent();
    RequestRecords(entry->second, Lsn::FromValue(target.lsn()));
  }
}

bool Gossip::AwaitsController(const SegmentCopy& copy) const {
  if (!copy.FollowsFullCopies()) return false;
  // A learner is of no use without a controller, so it waits for its first base however long that takes.
  if (copy.state.IsFilling() && copy.chain.GetTail() == Lsn()) return true;
  // A base is at most VDL, so while that stands still, only the peers can supply more.
  if (!store_.GetEpochs().IsVolumeCommitting() && copy.gossip.base_offer_time < GetTime() - options_.gossip_period / 2)
    return false;
  const std::optional<size_t> index = copy.rule.FindMember(copy.id);
  return !index || (copy.rule.GetVoters() & GetMemberBit(*index)) == 0 || GetTime() < copy.gossip.deferral_end;
}

void Gossip::AdoptLogOnlyBase(const CopyPointer& copy, ChainPoint base) {
  // A controller that is no longer active repeats its last offer.
  if (base.lsn > copy->chain.GetBase()) copy->gossip.base_offer_time = GetTime();
  if (base.lsn <= copy->chain.GetTail() && !copy->state.IsFilling()) return RaiseLogOnlyBase(*copy, base);
  if (copy->IsWritingPages()) return;
  // If this base leaves a hole before the writer's chunks, the next one closes it. Should the controller fail, the
  // copies that it leaves behind do not all turn to their peers at once.
  if (base.lsn > copy->chain.GetTail()) {
    const Duration max_deferral = 2 * options_.announcement_timeout;
    copy->gossip.deferral_end =
        GetTime() + Backoff(store_.GetEnvironment(), {max_deferral, max_deferral}).DrawNextDelay();
  }
  Spawn([this, copy, base, epoch = store_.GetEpochs().GetEpoch()] {
    if (!copy->IsUsable() || store_.GetEpochs().GetEpoch() != epoch) return;
    RecordProbe("storage.log_only_base_adopted");
    RaiseLogOnlyBase(*copy, base);
    if (copy->state.IsFilling() && copy->chain.GetBase() >= base.lsn) {
      copy->state.FinishFilling();
      store_.NotifyChange();
    }
  });
}

void Gossip::RequestRecords(const CopyPointer& copy, Lsn required_lsn) {
  if (copy->chain.GetTail() < required_lsn) StartRounds(copy, required_lsn);
}

void Gossip::StartRounds(const CopyPointer& copy, Lsn required_lsn) {
  if (AwaitsController(*copy)) return;
  ResetIdleTime();
  copy->gossip.RequestRound(required_lsn);
  if (!copy->gossip.TryStart()) return;
  Spawn([this, copy] {
    RunRounds(*copy);
    copy->gossip.Finish();
  });
}

void Gossip::RunRounds(SegmentCopy& copy) {
  Backoff backoff(store_.GetEnvironment(), {options_.min_gossip_retry_delay, options_.max_gossip_retry_delay});
  while (copy.IsUsable()) {
    copy.gossip.BeginRound();
    const Lsn old_tail = copy.chain.GetTail();
    const bool was_blocked = copy.chain.GetHoleEnd().has_value();
    const bool is_caught_up = RunRound(copy);
    if (is_caught_up && !copy.gossip.IsRoundRequested() && !IsIncomplete(copy)) return;
    // Without a hole, the tail also advances through the writer's chunks, which says nothing about the round.
    if (copy.chain.GetTail() > old_tail && (was_blocked || !is_caught_up)) backoff.Reset();
    backoff.SleepBeforeRetry();
  }
}

bool Gossip::RunRound(SegmentCopy& copy) {
  RecordProbe("storage.gossip_round");
  const QuorumRule rule = copy.rule;
  const uint32_t membership_epoch = copy.membership_epoch;
  const Epoch epoch = store_.GetEpochs().GetEpoch();
  // A log-only learner has acknowledged nothing that counts, and has no pages.
  const std::vector<PeerCopy> peers = CompareWithPeers(copy, rule, rule.GetVoters() | rule.GetFullCopies());
  // After a change of epoch, the peers' SCLs may be void.
  const auto is_current = [&] { return copy.IsUsable() && store_.GetEpochs().GetEpoch() == epoch; };
  if (!is_current()) return false;

  if (copy.FollowsFullCopies()) AdvanceLogOnlyBase(copy, rule, membership_epoch, peers);
  // The peers' logs may start at the VDL that they have just reported.
  if (copy.segment == kLogSegment) log_trimmer_.TrimLog();
  const std::vector<PeerCopy> responsive_peers = CatchUp(copy, rule, peers);
  if (!MustFill(copy)) return copy.chain.GetTail() >= GetHighestScl(peers);

  store_.GetWal().WaitUntilDurable(store_.GetWal().GetAppendPosition());
  // A chunk without a quorum may be only on peers that answer comparisons, but cannot deliver it.
  if (!is_current() || copy.chain.GetScl() < GetHighestScl(responsive_peers)) return false;
  // This only decides when a learner is worth promoting. Step 4 of the membership change makes that safe (I10).
  const bool has_all_chunks = copy.chain.GetScl() >= GetHighestScl(peers);
  const MemberSet complete_peers = SelectCompletePeers(has_all_chunks ? peers : responsive_peers);
  // Of the log segment's nine voters, a write quorum need not be a read quorum.
  if (rule.IsReadQuorum(complete_peers) || (copy.segment == kLogSegment && rule.IsWriteQuorum(complete_peers))) {
    if (IsBugInjected("verify_by_peers")) copy.state.MarkVerified();
    copy.state.FinishFilling();
    store_.NotifyChange();
  }
  return true;
}

absl::StatusOr<pb::CompareCopiesReply> Gossip::CompareWithPeer(Peer& peer, const std::string& site,
                                                               const pb::CompareCopiesRequest& request,
                                                               const bool& is_needed) {
  const auto send_request = [&] {
    auto reply = peer.gossip_client.Call<pb::CompareCopiesReply>(request, GetTime() + options_.comparison_timeout);
    peer.answer_time = reply.ok() ? GetTime() : TimePoint::min();
    return reply;
  };
  if (!NeedsConnection(peer)) return send_request();

  // The limit is per site, so that attempts to reach a site that is down do not delay the others.
  Semaphore& attempts =
      connection_attempts_by_site_.try_emplace(site, options_.max_connection_attempts_per_site).first->second;
  attempts.Acquire();
  if (!is_needed || !NeedsConnection(peer)) {
    attempts.Release();
    return is_needed ? send_request() : absl::CancelledError("the round has ended");
  }
  peer.is_connecting = true;
  const TimePoint start_time = GetTime();
  auto reply = send_request();
  if (reply.ok()) connection_pacer_.RecordConnection(GetTime() - start_time);
  peer.is_connecting = false;
  attempts.Release();
  return reply;
}

std::vector<PeerCopy> Gossip::CompareWithPeers(const SegmentCopy& copy, const QuorumRule& rule, MemberSet members) {
  // Shared with the calls, which may outlive this function.
  struct Answers {
    std::vector<PeerCopy> peers;
    size_t pending_count = 0;
    bool are_needed = true;
    Event event;
  };
  const auto answers = std::make_shared<Answers>();
  pb::CompareCopiesRequest request;
  *request.mutable_progress() = store_.GetEpochs().GetProgress();
  // A node that is short of space keeps to chunks, whose fetch it can stop at any point.
  if (copy.HasPages() && (copy.state.IsFilling() || !store_.GetDiskSpace().IsReclaiming())) {
    pb::CatchUpRequest& catch_up = *request.mutable_catch_up();
    catch_up.set_tail_lsn(copy.chain.GetTail().GetValue());
    catch_up.set_is_filling(copy.state.IsFilling());
    catch_up.set_accepts_deltas(DeltaPolicy(store_).CanWriteDeltas());
  }
  struct Candidate {
    std::shared_ptr<Peer> peer;
    size_t index;
    pb::Copy member;
  };
  const auto ask_peer = [this, answers, request, segment = copy.segment](const Candidate& candidate) {
    pb::CompareCopiesRequest peer_request = request;
    *peer_request.add_copies() = CreateCopyReference(segment, candidate.member.id());
    const auto reply = CompareWithPeer(*candidate.peer, candidate.member.site(), peer_request, answers->are_needed);
    if (reply.ok()) store_.GetEpochs().AdoptProgress(reply->progress());
    if (reply.ok() && reply->copies_size() == 1 && reply->copies(0).status().state() != pb::COPY_FAILED) {
      answers->peers.push_back({candidate.peer, candidate.index, reply->copies(0)});
    }
    --answers->pending_count;
    answers->event.Notify();
  };
  std::vector<Candidate> unconnected;
  for (size_t count = 0; count < rule.GetMembers().size(); ++count) {
    // Copies start at different members, which spreads their requests over the sites.
    const size_t index = (copy.id / 2 + count) % rule.GetMembers().size();
    const pb::Copy& member = rule.GetMembers()[index];
    const Candidate candidate{peers_.FindPeer(member.node()), index, member};
    if (candidate.peer == nullptr || (members & GetMemberBit(index)) == 0) continue;
    ++answers->pending_count;
    if (NeedsConnection(*candidate.peer)) {
      unconnected.push_back(candidate);
    } else {
      Spawn([ask_peer, candidate] { ask_peer(candidate); });
    }
  }
  // With the log segment, no commit waits for a data copy. The controller bounds the number of learners.
  const bool is_paced =
      UsesLogSegment(store_.GetEpochs().GetVolumeEpoch()) && copy.segment != kLogSegment && !copy.state.IsFilling();
  if (is_paced) {
    // A peer in the same site has probably missed the same chunks.
    std::ranges::stable_partition(unconnected,
                                  [&](const Candidate& candidate) { return candidate.member.site() != options_.site; });
  }
  const Duration hedge_delay = NeedsOneSource(copy) ? kConnectionHedgeDelay : 0ms;
  const bool awaits_connected_peers = is_paced && unconnected.size() < answers->pending_count;
  Spawn([=, this, &copy] {
    for (bool is_hedge = awaits_connected_peers; const Candidate& candidate : unconnected) {
      if (std::exchange(is_hedge, true) && hedge_delay > 0ms) Sleep(hedge_delay);
      if (is_paced) {
        // The round holds `copy` while its answers are needed. VDL waits for an urgent copy, so that is not paced.
        connection_pacer_.WaitForTurn(
            [&] { return answers->are_needed && !copy.gossip.is_urgent && NeedsConnection(*candidate.peer); });
      }
      if (!answers->are_needed) return;
      Spawn([ask_peer, candidate] { ask_peer(candidate); });
    }
  });

  // Once there are enough, the others get a moment longer, since a transfer is faster with more sources.
  TimePoint deadline = kNoDeadline;
  while (answers->pending_count > 0 && !HasSource(copy, answers->peers) && GetTime() < deadline) {
    if (is_paced && HasReachedRoundTarget(copy)) break;
    if (deadline == kNoDeadline && HasEnoughPeers(copy, rule, answers->peers)) {
      deadline = GetTime() + options_.min_gossip_retry_delay;
    }
    answers->event.Wait(std::min(deadline, GetTime() + kTargetCheckPeriod));
  }
  answers->are_needed = false;
  return answers->peers;
}

void Gossip::AdvanceLogOnlyBase(SegmentCopy& copy, const QuorumRule& rule, uint32_t membership_epoch,
                                std::span<const PeerCopy> peers) {
  std::vector<const pb::CopyStatus*> statuses(rule.GetMembers().size());
  for (const PeerCopy& peer : peers) statuses[peer.member_index] = &peer.description.status();
  std::optional<ChainPoint> base = FindLogOnlyBase(rule, membership_epoch, statuses);
  // Without four full copies that have caught up, nothing else advances a copy that is behind every peer's log.
  const Lsn tail = std::max(copy.chain.GetTail(), base.value_or(ChainPoint()).lsn);
  const std::optional<ChainPoint> voter_base = FindHighestVoterBase(rule, peers, store_.GetEpochs().GetDurableLsn());
  if (voter_base && voter_base->lsn > tail) {
    RecordProbe("storage.log_only_base_from_voter");
    base = voter_base;
  }
  if (base) RaiseLogOnlyBase(copy, *base);
}

void Gossip::RaiseLogOnlyBase(SegmentCopy& copy, ChainPoint base) {
  if (base.lsn <= copy.chain.GetBase() || copy.IsWritingPages() || !store_.GetEpochs().CanStore(base.lsn)) return;
  if (base.lsn > copy.chain.GetTail()) {
    RecordProbe("storage.log_only_jump");
    const PageWriteLock lock(copy);
    store_.GetManifests().CommitPages(copy, {}, base);
  } else {
    store_.GetManifests().DiscardChunks(copy, base);
  }
}

std::vector<PeerCopy> Gossip::CatchUp(SegmentCopy& copy, const QuorumRule& rule, std::span<const PeerCopy> peers) {
  // A peer that offers its log and then times out must not rule out a transfer from the others.
  std::vector<PeerCopy> responsive_peers(peers.begin(), peers.end());
  std::ranges::stable_partition(responsive_peers,
                                [&](const PeerCopy& source) { return !IsBeingReplaced(copy, source); });
  std::ranges::stable_partition(responsive_peers, [](const PeerCopy& source) { return !source.peer->IsSlow(); });
  const auto has_next_chunk = [&](const PeerCopy& peer) { return peer.HasChunkAfter(copy.chain.GetTail()); };
  const auto has_next_delta = [&](const PeerCopy& peer) {
    return copy.HasPages() && peer.HasDeltaAfter(copy.chain.GetTail());
  };
  const auto fetch_from_each = [&](const auto& is_source, const auto& fetch) {
    for (auto peer = responsive_peers.begin(); peer != responsive_peers.end();) {
      const bool has_timed_out = is_source(*peer) && absl::IsDeadlineExceeded(fetch(*peer));
      peer = has_timed_out ? responsive_peers.erase(peer) : std::next(peer);
    }
  };
  const auto fetch_chunks = [&] {
    fetch_from_each(has_next_chunk, [&](const PeerCopy& peer) { return FetchChunks(copy, peer); });
  };
  const auto fetch_deltas = [&] {
    fetch_from_each(has_next_delta, [&](const PeerCopy& peer) {
      return delta_transfer_.FetchDeltas(store_.FindCopy(copy.segment, copy.id), peer);
    });
  };
  const auto transfer_pages = [&] {
    const std::vector<PeerCopy> sources = SelectPageSources(copy, rule, responsive_peers);
    return sources.empty() ? PageTransfer::Result::kIncomplete : transfer_.TransferPages(copy, sources);
  };
  const auto is_offered = [&](pb::CopyDescription::Offer offer) {
    return std::ranges::any_of(peers, [&](const PeerCopy& peer) { return peer.description.offer() == offer; });
  };
  if (copy.state.IsFilling() && !copy.IsOptional() &&
      std::ranges::any_of(peers, [](const PeerCopy& peer) { return peer.description.is_offer_held(); })) {
    copy.pin_request_deadline = GetTime() + options_.gossip_period;
  }
  // A new copy needs every page. The log may hold them too, but in far more reads: one for each batch ever committed.
  if ((copy.state.IsFilling() && copy.chain.GetBase() == Lsn()) || is_offered(pb::CopyDescription::PAGES)) {
    // A request for chunks is never abandoned, so one to a slow source would take longer than the wait for a slot.
    const bool has_several_stripes = std::ranges::any_of(
        peers, [&](const PeerCopy& peer) { return peer.description.page_limit() > options_.transfer_page_count; });
    if (transfer_pages() == PageTransfer::Result::kQueued && has_several_stripes) return responsive_peers;
  }
  if (copy.state.IsFilling() || is_offered(pb::CopyDescription::DELTAS)) fetch_deltas();
  fetch_chunks();

  if (std::ranges::any_of(responsive_peers, has_next_chunk)) return responsive_peers;
  if (std::ranges::any_of(responsive_peers, has_next_delta) || transfer_pages() == PageTransfer::Result::kComplete) {
    fetch_deltas();
    fetch_chunks();
  }
  return responsive_peers;
}

absl::Status Gossip::FetchChunks(SegmentCopy& copy, const PeerCopy& source) {
  pb::ReadTailRequest request;
  request.set_epoch(store_.GetEpochs().GetEpoch());
  pb::ReadTailRequest::Range& range = *request.add_ranges();
  range.set_segment(copy.segment);
  range.set_copy_id(source.description.status().copy_id());
  DiskSpaceMonitor& space = store_.GetDiskSpace();
  // The next round may get an offer of pages, or find that the copy is urgent.
  const uint64_t max_fetched_bytes = fetched_bytes_ + options_.min_page_offer_bytes / 2;
  const auto awaits_offer = [&] { return source.description.is_offer_held() && fetched_bytes_ > max_fetched_bytes; };
  while (copy.IsUsable() && copy.chain.GetTail() < source.GetScl() && !awaits_offer() &&
         !materializer_.IsOverloaded() && !materializer_.IsBacklogAtDiskLimit() &&
         space.HasSpace(space.GetCatchUpUse(copy.IsOptional() ? SpaceUse::kOptionalCopy : SpaceUse::kGossip))) {
    throttle_.WaitForBudget(options_.background_write_bytes);
    // Voters go before learners. After the deadline, the next round shows whether the peer still answers.
    if (!source.peer->chunk_requests.Acquire(copy.state.GetReportedState() == pb::COPY_FILLING,
                                             GetTime() + options_.gossip_period)) {
      return absl::ResourceExhaustedError("other copies are fetching chunks from the peer");
    }
    request.set_yields_to_commits(store_.GetEpochs().IsVolumeCommitting());
    const Lsn tail = copy.chain.GetTail();
    range.set_after_lsn(tail.GetValue());
    range.set_last_lsn(std::min(source.GetScl(), copy.chain.GetHoleEnd().value_or(Lsn::GetMax())).GetValue());
    const TimePoint request_time = GetTime();
    const auto reply = source.peer->gossip_client.CallWithProgressTimeout<pb::ReadTailReply>(
        request, options_.fetch_timeout, [&copy] { ++copy.fetch_progress_count; });
    source.peer->chunk_requests.Release();
    store_.GetWal().WaitForBufferSpace();
    // The source was in `request.epoch`, and a node takes no log from an older epoch (I8).
    if (!reply.ok() || store_.GetEpochs().GetEpoch() != request.epoch()) return reply.status();
    RecordProbe("storage.chunks_gossiped");
    fetched_bytes_ += reply->chunks().size();
    space.ConsumeSpace(reply->chunks().size());
    if (const auto result = store_.GetChunkLog().AppendChunks(reply->chunks()); !result.ok()) {
      spdlog::warn("segment {}: rejected chunks from {}: {}", copy.segment, source.peer->gossip_client.GetAddress(),
                   result.status().ToString());
    }
    if (copy.chain.GetTail() == tail) break;
    ++copy.fetch_progress_count;
    if (GetTime() - request_time > options_.fetch_timeout) {
      source.peer->MarkSlow();
      break;
    }
  }
  return absl::OkStatus();
}

}  // namespace hexad::storage
