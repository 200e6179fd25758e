#include "volume/reader/batch_reader.h"

#include <algorithm>
#include <bit>

#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "protocol/storage.pb.h"
#include "runtime/fiber.h"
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

}  // namespace

struct BatchReader::Read {
  // Returns true for the first caller, which alone may use `page` and `callback`.
  bool Claim() { return !is_claimed.exchange(true, std::memory_order_acq_rel); }

  PageId page_id;
  Lsn min_snapshot;
  absl::InlinedVector<char, 48> key;
  // A view of `key`.
  std::optional<CellQuery> query;
  Page* page = nullptr;
  Volume::ReadCallback callback;
  std::atomic<bool> is_claimed = false;
  // Only for Run. After a membership change the bits may name other copies, which costs at most the fallback.
  MemberSet asked_members = 0;
};

struct BatchReader::Request {
  const Node* node = nullptr;
  pb::ReadBatchRequest message;
  std::vector<ReadPointer> reads;
  // The most copies that any of the reads has asked before.
  int earlier_attempt_count = 0;
  Lsn snapshot;
  TimePoint start_time;
  // Whichever is set first has passed the unanswered reads on.
  bool is_overdue = false;
  bool is_finished = false;
};

BatchReader::BatchReader(VolumeState& state, ReadCounters& counters, MemberLookup get_members_at)
    : state_(state), counters_(counters), get_members_at_(std::move(get_members_at)), selector_(state.options.site) {}

void BatchReader::StartRead(PageId page_id, const std::optional<CellQuery>& query, Lsn min_snapshot, Page& page,
                            Volume::ReadCallback callback) {
  const auto read = std::make_shared<Read>();
  read->page_id = page_id;
  read->min_snapshot = min_snapshot;
  read->page = &page;
  read->callback = std::move(callback);
  if (query) {
    read->key.assign(query->key.begin(), query->key.end());
    read->query = {{read->key.data(), read->key.size()}, query->may_insert};
  }
  QueueReads({&read, 1});
}

void BatchReader::QueueReads(std::span<const ReadPointer> reads) {
  std::unique_lock lock(queue_lock_);
  const bool was_empty = queue_.empty();
  queue_.insert(queue_.end(), reads.begin(), reads.end());
  lock.unlock();
  if (was_empty) queue_event_.Notify();
}

void BatchReader::Run() {
  for (std::vector<ReadPointer> reads;; reads.clear()) {
    const TimePoint start_time = GetTime();
    {
      const std::scoped_lock queue_lock(queue_lock_);
      queue_.swap(reads);
    }
    const TimePoint overdue_time = CollectOverdueReads(reads);
    if (reads.empty()) {
      queue_event_.Wait(overdue_time);
      continue;
    }
    SendBatch(reads);
    std::unique_lock lock = LockWithSpinning(mutex_);
    const bool is_paced = selector_.GetOutstandingCount() >= kMinPacedRequestCount;
    const Duration interval =
        std::clamp<Duration>(selector_.GetMeanLatency() / kBatchesPerRoundTrip, kMinBatchInterval, kMaxBatchInterval);
    lock.unlock();
    if (is_paced) {
      SleepUntil(start_time + interval);
    } else {
      Yield();
    }
  }
}

TimePoint BatchReader::CollectOverdueReads(std::vector<ReadPointer>& reads) {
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

void BatchReader::SendBatch(std::vector<ReadPointer>& reads) {
  std::erase_if(reads, [](const ReadPointer& read) { return read->is_claimed.load(std::memory_order_relaxed); });
  Lsn snapshot;
  for (const ReadPointer& read : reads) snapshot = std::max(snapshot, read->min_snapshot);
  std::ranges::stable_sort(reads, {}, [](const ReadPointer& read) { return read->page_id.segment; });

  const TimePoint now = GetTime();
  std::vector<RequestPointer> requests;
  // The last attempts are not hedged, so they get requests of their own.
  absl::flat_hash_map<std::pair<const Node*, bool>, Request*> open_requests;
  std::vector<ReadPointer> failed_reads;
  uint64_t new_read_count = 0;
  for (auto next = reads.begin(); next != reads.end();) {
    const SegmentId segment = (*next)->page_id.segment;
    const RoutePointer route = state_.topology.FindRoute(segment);
    // Read after `snapshot` became durable, so it covers every chunk up to there (I7).
    const Lsn required_scl = state_.segment_positions.GetPosition(segment);
    const MemberSet preferred = route ? get_members_at_(*route, required_scl) : 0;
    const MemberSet members = route ? route->rule.GetVoters() & route->rule.GetFullCopies() : 0;

    const std::unique_lock lock = LockWithSpinning(mutex_);
    for (; next != reads.end() && (*next)->page_id.segment == segment; ++next) {
      Read& read = **next;
      const int attempt_count = std::popcount(read.asked_members);
      const MemberSet candidates = members & ~read.asked_members;
      if (candidates == 0 || attempt_count == kMaxAttemptCount) {
        failed_reads.push_back(std::move(*next));
        continue;
      }
      new_read_count += attempt_count == 0 ? 1 : 0;
      const size_t member = selector_.ChooseMember(*route, read.page_id.index, candidates, preferred, now);
      read.asked_members |= GetMemberBit(member);

      Request*& request = open_requests[{route->nodes[member], attempt_count == kMaxAttemptCount - 1}];
      if (request == nullptr || request->reads.size() == kMaxBatchReadCount) {
        request = requests.emplace_back(std::make_shared<Request>()).get();
        request->node = route->nodes[member];
      }
      auto& versions = *request->message.mutable_versions();
      if (versions.empty() || versions.rbegin()->segment() != segment) {
        pb::SegmentVersion& version = *versions.Add();
        version.set_segment(segment);
        version.set_copy_id(route->rule.GetMembers()[member].id());
        version.set_snapshot_lsn(snapshot.GetValue());
        version.set_required_scl(required_scl.GetValue());
      }
      AppendRead({static_cast<size_t>(versions.size() - 1), read.page_id.index, read.query},
                 *request->message.mutable_reads());
      request->earlier_attempt_count = std::max(request->earlier_attempt_count, attempt_count);
      request->reads.push_back(std::move(*next));
    }
  }

  counters_.read_count += new_read_count;
  counters_.request_count += reads.size() - failed_reads.size();
  for (const RequestPointer& request : requests) SendRequest(request, snapshot);
  for (const ReadPointer& read : failed_reads) {
    RecordProbe("volume.batched_read_failed");
    if (read->Claim()) read->callback(false);
  }
}

void BatchReader::SendRequest(const RequestPointer& request, Lsn snapshot) {
  request->snapshot = snapshot;
  request->start_time = GetTime();
  std::unique_lock lock = LockWithSpinning(mutex_);
  selector_.StartRequest(*request->node, request->reads.size());
  const Duration hedge_delay = selector_.GetHedgeDelay(request->earlier_attempt_count);
  lock.unlock();
  const bool is_last_attempt = request->earlier_attempt_count == kMaxAttemptCount - 1;
  sent_requests_.emplace(request->start_time + (is_last_attempt ? kLastAttemptTimeout : hedge_delay), request);
  request->node->GetClient()->StartCall(
      request->message, request->start_time + kRequestTimeout,
      [this, request](const absl::StatusOr<std::string_view>& body) { HandleReply(*request, body); });
}

void BatchReader::HandleReply(Request& request, const absl::StatusOr<std::string_view>& body) {
  const TimePoint now = GetTime();
  const absl::Status status = body.ok() ? CompleteReads(request, *body) : body.status();
  {
    const std::unique_lock lock = LockWithSpinning(mutex_);
    selector_.FinishRequest(*request.node, request.is_overdue, status, now - request.start_time, now);
    request.is_finished = true;
    if (request.is_overdue) return;
  }
  std::erase_if(request.reads, [](const ReadPointer& read) { return read->is_claimed.load(); });
  if (!request.reads.empty()) QueueReads(request.reads);
}

absl::Status BatchReader::CompleteReads(const Request& request, std::string_view body) {
  counters_.received_bytes += body.size();
  pb::ReadBatchReply reply;
  HEXAD_RETURN_IF_ERROR(ParseMessage(body, reply));
  if (reply.results().empty()) return absl::UnavailableError("the node refused every read");
  // Other loops wrote the reads and their pages. The processor cache misses overlap here.
  for (const ReadPointer& read : request.reads) {
    for (size_t offset = 0; offset < sizeof(Read); offset += kCacheLineBytes) {
      PrefetchLine(reinterpret_cast<const char*>(read.get()) + offset);
    }
  }
  for (const ReadPointer& read : request.reads) PrefetchLine(read->page);
  for (std::string_view input = reply.results(); !input.empty();) {
    const std::optional<ReadResult> result = ConsumeReadResult(input);
    if (!result || result->read_index >= request.reads.size() || result->GetLsn() > request.snapshot ||
        !result->IsValid(request.reads[result->read_index]->query)) {
      return absl::DataLossError("the reply has a malformed result, or one that is not of the snapshot");
    }
    Read& read = *request.reads[result->read_index];
    if (!read.Claim()) continue;
    result->BuildPage(read.query, *read.page);
    read.callback(true);
  }
  return absl::OkStatus();
}

}  // namespace hexad::volume
