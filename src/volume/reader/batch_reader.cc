#include "volume/reader/batch_reader.h"

#include <algorithm>
#include <bit>

#include "absl/container/flat_hash_map.h"
#include "protocol/compact_cell.h"
#include "protocol/read_versions.h"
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
// Under load the interval follows the latency, so that a congested network gets fewer packets.
constexpr int kBatchesPerRoundTrip = 5;
constexpr Duration kMinBatchInterval = 250us;
constexpr Duration kMaxBatchInterval = 2ms;
// A request costs a node and the server far more than a read does. So a batch for many nodes is followed by a longer
// interval, which limits the requests to one in this time, up to a few round trips.
constexpr Duration kRequestInterval = 50us;
// The same for a request within a relay's message, and for such a message. Only the larger of the two sums counts.
constexpr Duration kRelayedRequestInterval = 20us;
constexpr Duration kRelayMessageInterval = 150us;
constexpr int kMaxRoundTripsPerInterval = 2;
constexpr Duration kMaxWideBatchInterval = 8ms;
// A high latency through relays is a sign of busy machines, and the interval then grows to half of it, within these.
constexpr int kMaxIntervalFactor = 4;
constexpr Duration kMaxRelayedBatchInterval = 16ms;
// A reply waits at its relay for the others of its message for half of the median latency, within these limits.
constexpr Duration kMinReplyDelay = 100us;
constexpr Duration kMaxReplyDelay = 3ms;
// Overdue requests that exceed the budget of hedges are examined at least this often.
constexpr Duration kHedgeCheckPeriod = 2ms;
// As a Request's `earlier_attempt_count`: it duplicates reads only to measure its node, and is not hedged.
constexpr int kProbeAttempt = -1;
// One in this many reads may be duplicated.
constexpr size_t kReadsPerProbe = 16;
// Of a read in a request, and of its version.
constexpr size_t kTypicalEncodingBytes = 24;
// In reads.
constexpr ptrdiff_t kPrefetchDistance = 8;

}  // namespace

struct BatchReader::Request {
  [[nodiscard]] bool IsProbe() const { return earlier_attempt_count == kProbeAttempt; }

  const Node* node = nullptr;
  // These three are unused once the request has been sent.
  pb::ReadBatchRequest message;
  BatchedVersion last_version;
  size_t version_count = 0;
  // Constant once the request has been sent.
  std::vector<Read> reads;
  // How many copies each of the reads has asked before, or at most 0 if the request goes through a relay.
  int earlier_attempt_count = 0;
  Lsn snapshot;
  TimePoint start_time;
  bool is_overdue = false;
  // Whichever is set first has passed the unanswered reads on.
  bool is_hedged = false;
  bool is_finished = false;
};

struct BatchReader::Batch {
  Lsn snapshot;
  size_t read_count = 0;
  std::vector<RequestPointer> requests;
  // By node and attempt count, as each attempt has its own timeout and path. First attempts are in `first_requests_`.
  absl::flat_hash_map<std::pair<const Node*, int>, Request*> open_requests;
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
      relays_(state.environment.GetNetwork(), state.topology, state.options, kRequestTimeout),
      sites_(state.options.site) {}

void BatchReader::StartRead(PageId page_id, const std::optional<CellQuery>& query, Lsn min_snapshot, Page& page,
                            Volume::ReadCallback callback) {
  Caller& caller = GetCurrentCaller();
  if (caller.unqueued_reads.empty()) {
    caller.pending_reads.GetLoop().Post([this, &caller] { QueueReads(caller.unqueued_reads); });
  }
  Read& read = caller.unqueued_reads.emplace_back(ReadTicket(), page_id, min_snapshot, 0, StoredQuery(query), nullptr);
  read.ticket = caller.pending_reads.AddRead(query, page, std::move(callback));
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
    const bool uses_relays = is_paced && HasRelays();
    const Duration message_interval = SendBatch(reads, uses_relays);
    std::unique_lock lock = LockWithSpinning(mutex_);
    is_paced = selector_.GetOutstandingCount() >= state_.options.min_paced_request_count;
    const Duration latency = selector_.GetMedianLatency();
    const Duration wide_interval =
        uses_relays ? std::clamp(latency / 2, message_interval, kMaxIntervalFactor * message_interval)
                    : message_interval;
    const Duration interval =
        std::max(std::clamp<Duration>(latency / kBatchesPerRoundTrip, kMinBatchInterval, kMaxBatchInterval),
                 std::min({wide_interval, kMaxRoundTripsPerInterval * latency,
                           uses_relays ? kMaxRelayedBatchInterval : kMaxWideBatchInterval}));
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
  const bool has_relays = HasRelays();
  const std::unique_lock lock = LockWithSpinning(mutex_);
  auto entry = sent_requests_.begin();
  for (; entry != sent_requests_.end(); entry = sent_requests_.erase(entry)) {
    const RequestPointer request = entry->second.lock();
    if (request == nullptr || request->is_finished) continue;
    if (entry->first > now) break;
    request->is_overdue = true;
    selector_.MarkOverdue(*request->node);
    if (!request->IsProbe()) unhedged_requests_.push_back(request);
  }
  std::erase_if(unhedged_requests_, [&](const std::weak_ptr<Request>& pointer) {
    const RequestPointer request = pointer.lock();
    if (request == nullptr || request->is_finished) return true;
    const bool is_last_attempt = request->earlier_attempt_count == kMaxAttemptCount - 1;
    if (!is_last_attempt && now < request->start_time + selector_.GetMaxHedgeDelay(has_relays) &&
        !selector_.MayHedge(*request->node)) {
      return false;
    }
    RecordProbe("volume.hedged_read");
    request->is_hedged = true;
    selector_.RecordHedge(request->reads.size());
    reads.insert(reads.end(), request->reads.begin(), request->reads.end());
    return true;
  });
  return std::min(entry == sent_requests_.end() ? kNoDeadline : entry->first,
                  unhedged_requests_.empty() ? kNoDeadline : now + kHedgeCheckPeriod);
}

BatchReader::Candidates BatchReader::FindCandidates(SegmentId segment, MemberSet asked_members,
                                                    Lsn required_scl) const {
  RoutePointer route = state_.topology.FindRoute(segment);
  if (route == nullptr) return {};
  const MemberSet members = route->rule.GetVoters() & route->rule.GetFullCopies() & ~asked_members;
  const MemberSet complete_members = get_members_at_(*route, required_scl);
  return {std::move(route), members, complete_members};
}

const SegmentTargets* BatchReader::FindSegmentTargets(SegmentId segment, Lsn required_scl, TimePoint now) {
  if (segment >= segment_targets_.size() || segment_targets_[segment].expiry_time <= now) {
    const auto [route, members, complete_members] = FindCandidates(segment, 0, required_scl);
    if (route == nullptr || segment == kLogSegment) return nullptr;
    if (segment >= segment_targets_.size()) segment_targets_.resize(size_t{segment} + 1);
    segment_targets_[segment].AssignMembers(*route, members & complete_members, sites_, now);
  }
  return &segment_targets_[segment];
}

std::pair<RoutePointer, MemberSet> BatchReader::SelectMembers(const Read& read, Lsn required_scl, TimePoint now) {
  const auto [route, members, complete_members] =
      FindCandidates(read.page_id.segment, read.asked_members, required_scl);
  if (members == 0) return {};
  const std::unique_lock lock = LockWithSpinning(mutex_);
  return {route, selector_.SelectQuickMembers(*route, members, complete_members, now)};
}

void BatchReader::AddRead(Batch& batch, Read&& read, const ReadTarget& target, Lsn required_scl,
                          int earlier_attempt_count) {
  if (target.node_index >= first_requests_.size()) first_requests_.resize(size_t{target.node_index} + 1);
  Request*& request = earlier_attempt_count == 0 ? first_requests_[target.node_index]
                                                 : batch.open_requests[{target.node, earlier_attempt_count}];
  if (request == nullptr || request->reads.size() == kMaxBatchReadCount) {
    request = batch.requests.emplace_back(std::make_shared<Request>()).get();
    request->node = target.node;
    request->earlier_attempt_count = earlier_attempt_count;
    const size_t capacity = std::min({batch.read_count, 2 * typical_read_count_, kMaxBatchReadCount});
    request->reads.reserve(capacity);
    request->message.set_snapshot_lsn(batch.snapshot.GetValue());
    request->message.mutable_versions()->reserve(capacity * kTypicalEncodingBytes);
    request->message.mutable_reads()->reserve(capacity * kTypicalEncodingBytes);
  }
  const BatchedVersion version{read.page_id.segment, target.copy_id, required_scl};
  if (request->version_count == 0 || version != request->last_version) {
    AppendVersion(version, batch.snapshot, *request->message.mutable_versions());
    request->last_version = version;
    ++request->version_count;
  }
  AppendRead({request->version_count - 1, read.page_id.index, read.GetSentQuery()}, *request->message.mutable_reads());
  request->reads.push_back(std::move(read));
  PrefetchBytes<PrefetchLineToWrite>(
      {reinterpret_cast<const char*>(std::to_address(request->reads.end())), sizeof(Read)});
}

Duration BatchReader::SendBatch(std::vector<Read>& reads, bool uses_relays) {
  Batch batch{.read_count = reads.size()};
  for (const Read& read : reads) batch.snapshot = std::max(batch.snapshot, read.min_snapshot);
  if (IsBugInjected("early_batch_position") && !reads.empty()) batch.snapshot = reads.front().min_snapshot;
  std::vector<PageId> page_ids(reads.size());
  std::ranges::transform(reads, page_ids.begin(), &Read::page_id);
  std::vector<std::shared_ptr<const PageTail>> tails;
  state_.tail_index.FindPageTails(page_ids, batch.snapshot, tails);
  // Read after the snapshot was committed and the tails were found, so they cover every other record up to there (I7).
  std::vector<Lsn> required_scls;
  state_.segment_positions.GetPositions(page_ids, required_scls);
  // Each has the segment and the index of a read. With relays, few reads share a segment or need SelectMembers.
  std::vector<std::pair<SegmentId, uint32_t>> order;
  order.reserve(reads.size());
  for (const PageId page_id : page_ids) order.emplace_back(page_id.segment, order.size());
  if (!uses_relays) std::ranges::sort(order);

  const TimePoint now = GetTime();
  SiteOrder site_order{};
  Duration max_reply_delay{};
  if (uses_relays) {
    const size_t node_count = state_.topology.GetNodeCount();
    std::unique_lock lock = LockWithSpinning(mutex_);
    selector_.ClassifyNodes(node_count, now, node_states_);
    max_reply_delay = std::clamp(selector_.GetMedianLatency() / 2, kMinReplyDelay, kMaxReplyDelay);
    lock.unlock();
    site_order = sites_.OrderSites(node_states_, now);
  }
  size_t first_attempt_count = 0;
  for (auto next = order.begin(); next != order.end();) {
    const SegmentId segment = next->first;
    const Lsn required_scl = required_scls[next->second];
    if (order.end() - next > kPrefetchDistance && next[kPrefetchDistance].first < segment_targets_.size()) {
      PrefetchBytes(
          {reinterpret_cast<const char*>(&segment_targets_[next[kPrefetchDistance].first]), sizeof(SegmentTargets)});
    }
    const SegmentTargets* const targets = uses_relays ? FindSegmentTargets(segment, required_scl, now) : nullptr;
    std::optional<std::pair<RoutePointer, MemberSet>> first_choices;
    for (; next != order.end() && next->first == segment; ++next) {
      Read& read = reads[next->second];
      read.tail = std::move(tails[next->second]);
      int attempt_count = std::popcount(read.asked_members);
      const ReadTarget* const known_target =
          targets == nullptr || attempt_count >= kMaxAttemptCount - 1
              ? nullptr
              : targets->ChooseTarget(read.page_id.index, read.asked_members, site_order, node_states_);
      ReadTarget target = known_target == nullptr ? ReadTarget() : *known_target;
      if (target.node == nullptr && attempt_count < kMaxAttemptCount) {
        if (!first_choices || attempt_count > 0) first_choices = SelectMembers(read, required_scl, now);
        const auto& [route, members] = *first_choices;
        if (members != 0) target = GetReadTarget(*route, CopySelector::ChooseMember(read.page_id.index, members));
        if (attempt_count > 0) first_choices.reset();
      }
      if (target.node == nullptr) {
        RecordProbe("volume.batched_read_failed");
        GetCurrentCaller().deliveries.AddDelivery({read.ticket});
        continue;
      }
      read.asked_members |= GetMemberBit(target.member);
      first_attempt_count += attempt_count == 0 ? 1 : 0;
      // Sent directly, each read of an overdue request would take a message of its own. But its relay may be the cause.
      const Node* const previous_node = std::exchange(read.asked_node, target.node);
      if (uses_relays && attempt_count == 1 && !relays_.IsSameGroup(*previous_node, *target.node)) {
        attempt_count = 0;
      }
      if (targets != nullptr && next->second % kReadsPerProbe == 0) {
        if (const ReadTarget* const probe_target = targets->TakeProbeTarget(read.asked_members, node_states_)) {
          RecordProbe("volume.node_probed");
          AddRead(batch, Read(read), *probe_target, required_scl, kProbeAttempt);
        }
      }
      AddRead(batch, std::move(read), target, required_scl, attempt_count);
    }
  }
  counters_.read_count += first_attempt_count;
  if (!batch.requests.empty()) typical_read_count_ = std::max<size_t>(reads.size() / batch.requests.size(), 1);
  int64_t relayed_count = 0;
  for (const RequestPointer& request : batch.requests) {
    const bool is_relayed = uses_relays && request->earlier_attempt_count <= 0;
    relayed_count += is_relayed ? 1 : 0;
    first_requests_[request->node->index] = nullptr;
    SendRequest(request, batch.snapshot, is_relayed);
  }
  const auto message_count = static_cast<int64_t>(relays_.SendCalls(max_reply_delay));
  return (std::ssize(batch.requests) - relayed_count) * kRequestInterval +
         std::max(relayed_count * kRelayedRequestInterval, message_count * kRelayMessageInterval);
}

void BatchReader::SendRequest(const RequestPointer& request, Lsn snapshot, bool is_relayed) {
  counters_.request_count += request->reads.size();
  request->snapshot = snapshot;
  request->start_time = GetTime();
  std::unique_lock lock = LockWithSpinning(mutex_);
  selector_.StartRequest(*request->node, request->IsProbe() ? 0 : request->reads.size(), request->start_time);
  const Duration hedge_delay =
      is_relayed ? selector_.GetRelayedHedgeDelay() : selector_.GetHedgeDelay(request->earlier_attempt_count);
  if (request->IsProbe()) selector_.RecordHedge(request->reads.size());
  lock.unlock();
  const bool is_last_attempt = request->earlier_attempt_count == kMaxAttemptCount - 1;
  sent_requests_.emplace(request->start_time + (is_last_attempt ? kLastAttemptTimeout : hedge_delay), request);
  auto handle_reply = [this, request](const absl::StatusOr<std::string_view>& body) { HandleReply(*request, body); };
  if (is_relayed) {
    relays_.QueueCall(*request->node, request->message.SerializeAsString(), std::move(handle_reply));
  } else {
    request->node->GetClient()->StartCall(request->message, request->start_time + kRequestTimeout,
                                          std::move(handle_reply));
  }
}

void BatchReader::HandleReply(Request& request, const absl::StatusOr<std::string_view>& body) {
  const TimePoint now = GetTime();
  std::bitset<kMaxBatchReadCount> answered;
  const absl::Status status = body.ok() ? DeliverResults(request, *body, answered) : body.status();
  if (!request.IsProbe()) counters_.batch_latencies.RecordLatency(now - request.start_time);
  {
    const std::unique_lock lock = LockWithSpinning(mutex_);
    selector_.FinishRequest(*request.node, request.is_overdue, status, now - request.start_time, now,
                            request.IsProbe());
    request.is_finished = true;
    if (request.is_hedged || request.IsProbe() || answered.count() == request.reads.size()) return;
  }
  std::vector<Read> unanswered_reads;
  for (size_t index = 0; index < request.reads.size(); ++index) {
    if (!answered[index]) unanswered_reads.push_back(request.reads[index]);
  }
  counters_.refusal_count += unanswered_reads.size();
  QueueReads(unanswered_reads);
}

absl::Status BatchReader::DeliverResults(const Request& request, std::string_view body,
                                         std::bitset<kMaxBatchReadCount>& answered) {
  counters_.received_bytes += body.size();
  // Another loop wrote these.
  PrefetchBytes({reinterpret_cast<const char*>(request.reads.data()), request.reads.size() * sizeof(Read)});
  pb::ReadBatchReply reply;
  HEXAD_RETURN_IF_ERROR(ParseMessage(body, reply));
  if (reply.results().empty()) return absl::UnavailableError("the node refused every read");
  DeliveryQueue& deliveries = GetCurrentCaller().deliveries;
  for (std::string_view input = deliveries.StoreReply(std::move(*reply.mutable_results())); !input.empty();) {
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
