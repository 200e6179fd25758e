#include "volume/reader/batch_reader.h"

#include <algorithm>
#include <bit>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "protocol/compact_cell.h"
#include "protocol/storage.pb.h"
#include "runtime/fiber.h"
#include "runtime/injected_bug.h"
#include "runtime/probe.h"

namespace hexad::volume {
namespace {

constexpr Duration kRequestTimeout = 5s;
// After this many copies the read fails, and its caller falls back to ReadPage, which waits for copies to catch up.
constexpr int kMaxAttemptCount = 3;
// That fallback costs far more than a batched read, so a general slowdown must not lead to it.
constexpr Duration kLastAttemptTimeout = 1s;
// With fewer requests in flight, packets are no limit, and a batch leaves at once.
constexpr size_t kMinPacedRequestCount = 8;
// Otherwise the interval follows the latency, so that a congested network gets fewer packets.
constexpr int kBatchesPerRoundTrip = 5;
constexpr Duration kMinBatchInterval = 250us;
constexpr Duration kMaxBatchInterval = 2ms;
// A request costs a node and the server far more than a read does. So a batch for many nodes is followed by a longer
// interval, which limits the requests to one in this time, up to a few round trips.
constexpr Duration kRequestInterval = 50us;
constexpr int kMaxRoundTripsPerInterval = 2;
constexpr Duration kMaxWideBatchInterval = 8ms;
// Holds the versions of a typical request.
constexpr size_t kArenaBlockBytes = 2048;

}  // namespace

struct BatchReader::Request {
  const Node* node = nullptr;
  alignas(8) std::array<char, kArenaBlockBytes> arena_block;
  google::protobuf::Arena arena{arena_block.data(), arena_block.size()};
  pb::ReadBatchRequest& message = *google::protobuf::Arena::CreateMessage<pb::ReadBatchRequest>(&arena);
  // Constant once the request has been sent.
  std::vector<Read> reads;
  // How many copies each of the reads has asked before, or 0 if the request goes through a relay.
  int earlier_attempt_count = 0;
  Lsn snapshot;
  TimePoint start_time;
  // Whichever is set first has passed the unanswered reads on.
  bool is_overdue = false;
  bool is_finished = false;
};

std::optional<CellQuery> BatchReader::Read::GetSentQuery() const {
  const auto can_apply = [](const RedoRecord& record) { return CompactCell::CanApplyOperations(record.operations); };
  return tail == nullptr || std::ranges::all_of(tail->GetRecords(), can_apply) ? query.GetQuery() : std::nullopt;
}

BatchReader::BatchReader(VolumeState& state, ReadCounters& counters, MemberLookup get_members_at)
    : state_(state),
      counters_(counters),
      get_members_at_(std::move(get_members_at)),
      selector_(state.options.site),
      relays_(state.environment.GetNetwork(), state.topology.GetCallLoops(), state.options.silence_timeout) {}

void BatchReader::StartRead(PageId page_id, const std::optional<CellQuery>& query, Lsn min_snapshot, Page& page,
                            Volume::ReadCallback callback) {
  Caller& caller = GetCurrentCaller();
  if (caller.unqueued_reads.empty()) {
    caller.pending_reads.GetLoop().Post([this, &caller] { QueueReads(caller.unqueued_reads); });
  }
  Read& read = caller.unqueued_reads.emplace_back(ReadTicket(), page_id, min_snapshot, 0, StoredQuery(query), nullptr);
  read.ticket = caller.pending_reads.AddRead(read.query, page, std::move(callback));
}

BatchReader::Caller& BatchReader::GetCurrentCaller() {
  EventLoop& loop = *EventLoop::GetCurrent();
  for (Caller* caller = first_caller_; caller != nullptr; caller = caller->next) {
    if (&caller->pending_reads.GetLoop() == &loop) return *caller;
  }
  const std::scoped_lock lock(mutex_);
  Caller& caller = callers_.emplace_back(loop);
  caller.next = first_caller_;
  first_caller_ = &caller;
  return caller;
}

void BatchReader::QueueReads(std::vector<Read>& reads) {
  const TimePoint now = GetTime();
  for (Read& read : reads) read.queue_time = now;
  std::unique_lock lock(queue_lock_);
  const bool was_empty = queue_.empty();
  std::ranges::move(reads, std::back_inserter(queue_));
  lock.unlock();
  reads.clear();
  if (was_empty) queue_event_.Notify();
}

void BatchReader::Run() {
  bool is_paced = false;
  for (std::vector<Read> reads;; reads.clear()) {
    const TimePoint start_time = GetTime();
    {
      const std::scoped_lock queue_lock(queue_lock_);
      queue_.swap(reads);
    }
    Duration queue_wait{};
    for (const Read& read : reads) queue_wait += start_time - std::min(start_time, read.queue_time);
    counters_.queue_wait_us += queue_wait / 1us;
    const TimePoint overdue_time = CollectOverdueReads(reads);
    if (reads.empty()) {
      queue_event_.Wait(overdue_time);
      continue;
    }
    // A lone read takes no extra hop.
    const auto request_count = static_cast<int64_t>(
        SendBatch(reads, is_paced && state_.topology.GetNodeCount() >= state_.options.min_relayed_node_count));
    std::unique_lock lock = LockWithSpinning(mutex_);
    is_paced = selector_.GetOutstandingCount() >= kMinPacedRequestCount;
    const Duration latency = selector_.GetMeanLatency();
    const Duration interval = std::max(
        std::clamp<Duration>(latency / kBatchesPerRoundTrip, kMinBatchInterval, kMaxBatchInterval),
        std::min({request_count * kRequestInterval, kMaxRoundTripsPerInterval * latency, kMaxWideBatchInterval}));
    lock.unlock();
    if (is_paced) {
      SleepUntil(start_time + interval);
    } else {
      Yield();
    }
  }
}

TimePoint BatchReader::CollectOverdueReads(std::vector<Read>& reads) {
  const TimePoint now = GetTime();
  const std::unique_lock lock = LockWithSpinning(mutex_);
  for (auto entry = sent_requests_.begin(); entry != sent_requests_.end(); entry = sent_requests_.erase(entry)) {
    const RequestPointer request = entry->second.lock();
    if (request == nullptr || request->is_finished) continue;
    if (entry->first > now) return entry->first;
    RecordProbe("volume.hedged_read");
    request->is_overdue = true;
    selector_.MarkOverdue(*request->node, request->reads.size());
    reads.insert(reads.end(), request->reads.begin(), request->reads.end());
  }
  return kNoDeadline;
}

BatchReader::Candidates BatchReader::FindCandidates(const Read& read, Lsn required_scl) const {
  RoutePointer route = state_.topology.FindRoute(read.page_id.segment);
  if (route == nullptr) return {};
  const MemberSet members = route->rule.GetVoters() & route->rule.GetFullCopies() & ~read.asked_members;
  const MemberSet complete_members = get_members_at_(*route, required_scl);
  return {std::move(route), members, complete_members};
}

ReadTarget BatchReader::ChooseLocalTarget(const Read& read, Lsn required_scl, TimePoint now) {
  const SegmentId segment = read.page_id.segment;
  if (segment >= local_copies_.size() || local_copies_[segment].expiry_time <= now) {
    const auto [route, members, complete_members] = FindCandidates(read, required_scl);
    if (route == nullptr || segment == kLogSegment) return {};
    if (segment >= local_copies_.size()) local_copies_.resize(size_t{segment} + 1);
    local_copies_[segment].AssignMembers(*route, selector_.SelectOwnSite(*route, members & complete_members), now);
  }
  const ReadTarget* const target = local_copies_[segment].ChooseTarget(read.page_id.index, is_node_avoided_);
  return target == nullptr ? ReadTarget() : *target;
}

std::pair<RoutePointer, MemberSet> BatchReader::SelectMembers(const Read& read, Lsn required_scl, bool prefers_own_site,
                                                              TimePoint now) {
  const auto [route, members, complete_members] = FindCandidates(read, required_scl);
  if (members == 0) return {};
  std::unique_lock lock = LockWithSpinning(mutex_);
  const MemberSet quick_members = selector_.SelectQuickMembers(*route, members, complete_members, now);
  lock.unlock();
  const MemberSet local_members = prefers_own_site ? selector_.SelectOwnSite(*route, quick_members) : 0;
  return {route, local_members != 0 ? local_members : quick_members};
}

size_t BatchReader::SendBatch(std::vector<Read>& reads, bool uses_relays) {
  Lsn snapshot;
  for (const Read& read : reads) snapshot = std::max(snapshot, read.min_snapshot);
  if (IsBugInjected("early_batch_position") && !reads.empty()) snapshot = reads.front().min_snapshot;
  for (Read& read : reads) read.tail = state_.tail_index.FindPageTail(read.page_id, snapshot);
  // Each has the segment and the index of a read.
  std::vector<std::pair<SegmentId, uint32_t>> order;
  order.reserve(reads.size());
  for (const Read& read : reads) order.emplace_back(read.page_id.segment, order.size());
  std::ranges::sort(order);

  const TimePoint now = GetTime();
  std::vector<RequestPointer> requests;
  // By node and attempt count, as each attempt has its own timeout and path.
  absl::flat_hash_map<std::pair<const Node*, int>, Request*> open_requests;
  ReadDeliveries failures;
  if (uses_relays) {
    const std::unique_lock lock = LockWithSpinning(mutex_);
    selector_.ListAvoidedNodes(now, is_node_avoided_);
  }
  size_t first_attempt_count = 0;
  for (auto next = order.begin(); next != order.end();) {
    const SegmentId segment = next->first;
    // Read after `snapshot` was committed and the tails were found, so it covers every other record up to there (I7).
    const Lsn required_scl = state_.segment_positions.GetPosition(segment);
    std::optional<std::pair<RoutePointer, MemberSet>> first_choices;
    for (; next != order.end() && next->first == segment; ++next) {
      Read& read = reads[next->second];
      int attempt_count = std::popcount(read.asked_members);
      ReadTarget target = uses_relays && attempt_count == 0 ? ChooseLocalTarget(read, required_scl, now) : ReadTarget();
      if (target.node == nullptr && attempt_count < kMaxAttemptCount) {
        if (!first_choices || attempt_count > 0) first_choices = SelectMembers(read, required_scl, uses_relays, now);
        const auto& [route, members] = *first_choices;
        if (members != 0) target = GetReadTarget(*route, CopySelector::ChooseMember(read.page_id.index, members));
        if (attempt_count > 0) first_choices.reset();
      }
      if (target.node == nullptr) {
        RecordProbe("volume.batched_read_failed");
        failures.AddDelivery({read.ticket});
        continue;
      }
      read.asked_members |= GetMemberBit(target.member);
      first_attempt_count += attempt_count == 0 ? 1 : 0;
      // Sent directly, each read of an overdue request would take a message of its own. But its relay may be the cause.
      const Node* const previous_node = std::exchange(read.asked_node, target.node);
      if (uses_relays && attempt_count == 1 && previous_node->relay_group_index != target.node->relay_group_index) {
        attempt_count = 0;
      }

      Request*& request = open_requests[{target.node, attempt_count}];
      if (request == nullptr || request->reads.size() == kMaxBatchReadCount) {
        request = requests.emplace_back(std::make_shared_for_overwrite<Request>()).get();
        request->node = target.node;
        request->earlier_attempt_count = attempt_count;
        request->reads.reserve(std::min({reads.size(), 2 * typical_read_count_, kMaxBatchReadCount}));
      }
      auto& versions = *request->message.mutable_versions();
      if (versions.empty() || versions.rbegin()->segment() != segment ||
          versions.rbegin()->copy_id() != target.copy_id) {
        pb::SegmentVersion& version = *versions.Add();
        version.set_segment(segment);
        version.set_copy_id(target.copy_id);
        version.set_snapshot_lsn(snapshot.GetValue());
        version.set_required_scl(required_scl.GetValue());
      }
      AppendRead({static_cast<size_t>(versions.size() - 1), read.page_id.index, read.GetSentQuery()},
                 *request->message.mutable_reads());
      request->reads.push_back(std::move(read));
    }
  }
  counters_.read_count += first_attempt_count;
  if (!requests.empty()) typical_read_count_ = reads.size() / requests.size();
  for (const RequestPointer& request : requests) {
    SendRequest(request, snapshot, uses_relays && request->earlier_attempt_count == 0);
  }
  relays_.SendCalls();
  return requests.size();
}

void BatchReader::SendRequest(const RequestPointer& request, Lsn snapshot, bool is_relayed) {
  counters_.request_count += request->reads.size();
  request->snapshot = snapshot;
  request->start_time = GetTime();
  std::unique_lock lock = LockWithSpinning(mutex_);
  selector_.StartRequest(*request->node, request->reads.size(), request->start_time);
  const Duration hedge_delay = selector_.GetHedgeDelay(*request->node, request->earlier_attempt_count);
  lock.unlock();
  const bool is_last_attempt = request->earlier_attempt_count == kMaxAttemptCount - 1;
  sent_requests_.emplace(request->start_time + (is_last_attempt ? kLastAttemptTimeout : hedge_delay), request);
  const TimePoint deadline = request->start_time + kRequestTimeout;
  auto handle_reply = [this, request](const absl::StatusOr<std::string_view>& body) { HandleReply(*request, body); };
  if (is_relayed) {
    relays_.QueueCall(*request->node, request->message, deadline, std::move(handle_reply));
  } else {
    request->node->GetClient()->StartCall(request->message, deadline, std::move(handle_reply));
  }
}

void BatchReader::HandleReply(Request& request, const absl::StatusOr<std::string_view>& body) {
  const TimePoint now = GetTime();
  std::bitset<kMaxBatchReadCount> answered;
  const absl::Status status = body.ok() ? DeliverResults(request, *body, answered) : body.status();
  counters_.RecordBatchLatency(now - request.start_time);
  {
    const std::unique_lock lock = LockWithSpinning(mutex_);
    selector_.FinishRequest(*request.node, request.is_overdue, status, now - request.start_time, now);
    request.is_finished = true;
    if (request.is_overdue || answered.count() == request.reads.size()) return;
  }
  std::vector<Read> unanswered_reads;
  for (size_t index = 0; index < request.reads.size(); ++index) {
    if (!answered[index]) unanswered_reads.push_back(request.reads[index]);
  }
  QueueReads(unanswered_reads);
}

absl::Status BatchReader::DeliverResults(const Request& request, std::string_view body,
                                         std::bitset<kMaxBatchReadCount>& answered) {
  counters_.received_bytes += body.size();
  // Another loop wrote these.
  PrefetchBytes({reinterpret_cast<const char*>(request.reads.data()), request.reads.size() * sizeof(Read)});
  const auto reply = std::make_shared<pb::ReadBatchReply>();
  HEXAD_RETURN_IF_ERROR(ParseMessage(body, *reply));
  if (reply->results().empty()) return absl::UnavailableError("the node refused every read");
  ReadDeliveries deliveries(reply);
  for (std::string_view input = reply->results(); !input.empty();) {
    const std::optional<ReadResult> result = ConsumeReadResult(input);
    if (!result || result->read_index >= request.reads.size() || result->GetLsn() > request.snapshot ||
        !result->IsValid(request.reads[result->read_index].GetSentQuery())) {
      return absl::DataLossError("the reply has a malformed result, or one that is not of the snapshot");
    }
    answered.set(result->read_index);
    const Read& read = request.reads[result->read_index];
    deliveries.AddDelivery({read.ticket, result, read.tail});
  }
  return absl::OkStatus();
}

}  // namespace hexad::volume
