#include "storage/repair/gossip.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/probe.h"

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

// The copy is known to lack chunks that a peer should have.
bool IsBehind(const SegmentCopy& copy) { return copy.chain.GetHoleEnd().has_value() || copy.state.HasTarget(); }

bool IsIncomplete(const SegmentCopy& copy) { return copy.IsUsable() && (copy.state.IsFilling() || IsBehind(copy)); }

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
  if (copy.is_log_only) return rule.IsWriteQuorum(SelectCompletePeers(peers) & rule.GetFullCopies());
  return IsIncomplete(copy) && GetHighestScl(peers) > copy.chain.GetTail() &&
         rule.IsReadQuorum(SelectCompletePeers(peers));
}

bool CanFillHole(const SegmentCopy& copy, std::span<const PeerCopy> peers) {
  return !copy.state.IsFilling() && !copy.is_log_only && IsBehind(copy) &&
         std::ranges::any_of(peers, [&](const PeerCopy& peer) { return peer.HasChunkAfter(copy.chain.GetTail()); });
}

const pb::Copy* FindCopyOnNode(const QuorumRule& rule, const pb::Copy& other_copy) {
  const auto member = std::ranges::find_if(rule.GetMembers(), [&](const pb::Copy& candidate) {
    return candidate.node() == other_copy.node() && candidate.incarnation() == other_copy.incarnation();
  });
  return member == rule.GetMembers().end() ? nullptr : &*member;
}

}  // namespace

Gossip::Gossip(CopyStore& store, const StorageOptions& options, PeerDirectory& peers, PageTransfer& transfer,
               const Materializer& materializer)
    : store_(store),
      options_(options),
      peers_(peers),
      transfer_(transfer),
      materializer_(materializer),
      throttle_(store, options) {}

void Gossip::Start() {
  RepairIncompleteCopies();
  Spawn([this] {
    while (true) {
      Sleep(options_.gossip_period);
      for (const auto& [segment, copy] : store_.GetCopies()) {
        if (IsIncomplete(*copy)) RequestRound(copy);
      }
      TrimLogOnlyCopies();
      // Each comparison is likely to open a connection, whose handshake and buffers would dominate an idle node's cost.
      const bool is_idle = ++idle_period_count_ > std::max(store_.GetCopies().size(), kMinIdlePeriodCount);
      if (!is_idle || idle_period_count_ % kIdleSlowdown == 0) Spawn([this] { CompareWithNextPeer(); });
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
    if (Lsn::FromValue(description.status().scl()) > entry->second->chain.GetTail()) RequestRound(entry->second);
  }
}

void Gossip::TrimLogOnlyCopies() {
  std::vector<CopyPointer> copies = store_.ListCopies();
  std::erase_if(copies, [](const CopyPointer& copy) {
    return !copy->is_log_only || !copy->IsUsable() || copy->gossip.IsRunning() ||
           copy->chain.GetTail() <= copy->chain.GetBase();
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
    if (IsIncomplete(*copy) && !copy->gossip.IsRunning()) RequestRound(copy);
  }
}

void Gossip::RequestRound(const CopyPointer& copy) {
  ResetIdleTime();
  copy->gossip.RequestRound();
  if (!copy->gossip.TryStart()) return;
  Spawn([this, copy] {
    RunRounds(*copy);
    copy->gossip.Finish();
  });
}

void Gossip::RunRounds(SegmentCopy& copy) {
  Duration retry_delay = options_.min_gossip_retry_delay;
  while (copy.IsUsable()) {
    copy.gossip.BeginRound();
    const Lsn old_tail = copy.chain.GetTail();
    const bool was_blocked = copy.chain.GetHoleEnd().has_value();
    const bool is_caught_up = RunRound(copy);
    if (is_caught_up && !copy.gossip.IsRoundRequested() && !IsIncomplete(copy)) return;
    // Without a hole, the tail also advances through the writer's chunks, which says nothing about the round.
    if (copy.chain.GetTail() > old_tail && (was_blocked || !is_caught_up))
      retry_delay = options_.min_gossip_retry_delay;
    Sleep(retry_delay);
    retry_delay = std::min(2 * retry_delay, options_.max_gossip_retry_delay);
  }
}

bool Gossip::RunRound(SegmentCopy& copy) {
  const QuorumRule rule = copy.rule;
  const uint32_t membership_epoch = copy.membership_epoch;
  const Epoch epoch = store_.GetEpochs().GetEpoch();
  // A log-only learner has acknowledged nothing that counts, and has no pages.
  const std::vector<PeerCopy> peers = CompareWithPeers(copy, rule, rule.GetVoters() | rule.GetFullCopies());
  // After a change of epoch, the peers' SCLs may be void.
  const auto is_current = [&] { return copy.IsUsable() && store_.GetEpochs().GetEpoch() == epoch; };
  if (!is_current()) return false;

  if (copy.is_log_only) AdvanceLogOnlyBase(copy, rule, membership_epoch, peers);
  CatchUp(copy, rule, peers);
  if (!copy.state.IsFilling()) return copy.chain.GetTail() >= GetHighestScl(peers);

  store_.GetWal().WaitUntilDurable(store_.GetWal().GetAppendPosition());
  if (!is_current() || copy.chain.GetScl() < GetHighestScl(peers)) return false;
  // This only decides when a learner is worth promoting. Step 4 of the membership change makes that safe (I10).
  if (rule.IsReadQuorum(SelectCompletePeers(peers))) {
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
  const auto needs_attempt = [&] { return !peer.is_connecting && peer.answer_time < GetTime() - kConnectionLifetime; };
  if (!needs_attempt()) return send_request();

  // The limit is per site, so that attempts to reach a site that is down do not delay the others.
  Semaphore& attempts =
      connection_attempts_by_site_.try_emplace(site, options_.max_connection_attempts_per_site).first->second;
  attempts.Acquire();
  if (!is_needed || !needs_attempt()) {
    attempts.Release();
    return is_needed ? send_request() : absl::CancelledError("the round has ended");
  }
  peer.is_connecting = true;
  auto reply = send_request();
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
  request.add_copies();
  for (size_t index = 0; index < rule.GetMembers().size(); ++index) {
    const pb::Copy& member = rule.GetMembers()[index];
    const std::shared_ptr<Peer> peer = peers_.FindPeer(member.node());
    if (peer == nullptr || (members & GetMemberBit(index)) == 0) continue;
    *request.mutable_copies(0) = CreateCopyReference(copy.segment, member.id());
    ++answers->pending_count;
    Spawn([this, answers, request, peer, index, site = member.site()] {
      const auto reply = CompareWithPeer(*peer, site, request, answers->are_needed);
      if (reply.ok()) store_.GetEpochs().AdoptProgress(reply->progress());
      if (reply.ok() && reply->copies_size() == 1 && reply->copies(0).status().state() != pb::COPY_FAILED) {
        answers->peers.push_back({peer, index, reply->copies(0)});
      }
      --answers->pending_count;
      answers->event.Notify();
    });
  }

  // Once there are enough, the others get a moment longer, since a transfer is faster with more sources.
  TimePoint deadline = kNoDeadline;
  while (answers->pending_count > 0 && !CanFillHole(copy, answers->peers)) {
    if (deadline == kNoDeadline && HasEnoughPeers(copy, rule, answers->peers)) {
      deadline = GetTime() + options_.min_gossip_retry_delay;
    }
    if (!answers->event.Wait(deadline)) break;
  }
  answers->are_needed = false;
  return answers->peers;
}

void Gossip::AdvanceLogOnlyBase(SegmentCopy& copy, const QuorumRule& rule, uint32_t membership_epoch,
                                std::span<const PeerCopy> peers) {
  std::vector<Lsn> durable_scls(rule.GetMembers().size());
  const MemberSet full_copies = SelectCompletePeers(peers) & rule.GetFullCopies();
  for (const PeerCopy& peer : peers) {
    if ((full_copies & GetMemberBit(peer.member_index)) == 0) continue;
    // As for an acknowledgement (I10): a newer membership may drop this peer without passing these records on.
    if (peer.description.status().membership_epoch() > membership_epoch) continue;
    durable_scls[peer.member_index] = Lsn::FromValue(peer.description.durable_scl());
  }
  const Lsn base_lsn = rule.GetQuorumLsn(durable_scls);
  if (base_lsn <= copy.chain.GetBase()) return;
  const ChainPoint base = std::ranges::find(peers, base_lsn, [](const PeerCopy& peer) {
                            return peer.GetDurablePoint().lsn;
                          })->GetDurablePoint();
  if (base.lsn > copy.chain.GetTail()) {
    RecordProbe("storage.log_only_jump");
    const PageWriteLock lock(copy);
    store_.GetManifests().CommitPages(copy, {}, base);
  } else {
    store_.GetManifests().DiscardChunks(copy, base);
  }
}

void Gossip::CatchUp(SegmentCopy& copy, const QuorumRule& rule, std::span<const PeerCopy> peers) {
  // A peer that offers its log and then times out must not rule out a transfer from the others.
  std::vector<PeerCopy> responsive_peers(peers.begin(), peers.end());
  const auto fetch_chunks = [&] {
    for (auto peer = responsive_peers.begin(); peer != responsive_peers.end();) {
      const bool has_timed_out =
          peer->HasChunkAfter(copy.chain.GetTail()) && absl::IsDeadlineExceeded(FetchChunks(copy, *peer));
      peer = has_timed_out ? responsive_peers.erase(peer) : std::next(peer);
    }
  };
  fetch_chunks();

  const Lsn tail = copy.chain.GetTail();
  std::vector<PeerCopy> sources;
  for (const PeerCopy& peer : responsive_peers) {
    if (peer.HasChunkAfter(tail)) return;
    if (peer.GetBase() > tail && !rule.GetMembers()[peer.member_index].log_only()) sources.push_back(peer);
  }
  if (sources.empty() || !copy.HasPages()) return;
  // A source that is itself behind the others' logs would make a second transfer certain.
  const Lsn highest_base = std::ranges::max(sources, {}, &PeerCopy::GetBase).GetBase();
  std::erase_if(sources, [&](const PeerCopy& source) { return source.GetScl() < highest_base; });
  if (transfer_.TransferPages(copy, sources)) fetch_chunks();
}

absl::Status Gossip::FetchChunks(SegmentCopy& copy, const PeerCopy& source) {
  pb::ReadTailRequest request;
  request.set_epoch(store_.GetEpochs().GetEpoch());
  pb::ReadTailRequest::Range& range = *request.add_ranges();
  range.set_segment(copy.segment);
  range.set_copy_id(source.description.status().copy_id());
  while (copy.IsUsable() && copy.chain.GetTail() < source.GetScl() && !materializer_.IsOverloaded() &&
         store_.GetDiskSpace().HasSpace(SpaceUse::kGossip)) {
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
    const auto reply = source.peer->gossip_client.CallWithProgressTimeout<pb::ReadTailReply>(
        request, options_.fetch_timeout, [&copy] { ++copy.fetch_progress_count; });
    source.peer->chunk_requests.Release();
    store_.GetWal().WaitForBufferSpace();
    // The source was in `request.epoch`, and a node takes no log from an older epoch (I8).
    if (!reply.ok() || store_.GetEpochs().GetEpoch() != request.epoch()) return reply.status();
    RecordProbe("storage.chunks_gossiped");
    fetched_bytes_ += reply->chunks().size();
    if (const auto result = store_.GetChunkLog().AppendChunks(reply->chunks()); !result.ok()) {
      spdlog::warn("segment {}: rejected chunks from {}: {}", copy.segment, source.peer->gossip_client.GetAddress(),
                   result.status().ToString());
    }
    if (copy.chain.GetTail() == tail) break;
    ++copy.fetch_progress_count;
  }
  return absl::OkStatus();
}

}  // namespace hexad::storage
