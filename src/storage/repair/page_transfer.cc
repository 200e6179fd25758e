#include "storage/repair/page_transfer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <map>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/pages/cleaning_policy.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {
namespace {

// A repeated transfer waits for cleaning for at most this many gossip periods.
constexpr int kMaxCleaningPeriodCount = 3;
// A transfer that finds the PageWriteLock held tries again within this many gossip periods.
constexpr int kLockRequestPeriodCount = 3;
// A request is abandoned once it has taken this many times as long as another source needs for a full stripe.
constexpr int kSlowSourceFactor = 16;
constexpr Duration kSlowSourceCheckPeriod = 500ms;
// A source that is that much slower on average is asked last afterwards, if its requests took this long.
constexpr Duration kMinSlowRequestDuration = 50ms;
// A transfer uses one more loop for each so many stripes: by default 32 MiB.
constexpr size_t kStripesPerLoop = 64;
// For a transfer that starts while the volume is committing. With six and eight loops, the clients' p99 rose threefold
// and eightfold, which CatchUpThrottle did not see. See journal/decisions/fast_repair.md.
constexpr size_t kMaxLoadedLoopCount = 4;
// A large transfer has at least this many stripes: by default 64 MiB. See journal/decisions/repair_at_size.md.
constexpr size_t kMinLargeStripeCount = 2 * kStripesPerLoop;
// While no commit competes with it, it has as many requests outstanding as on this many connections.
constexpr size_t kMinUnloadedConnectionCount = 9;

ChainPoint GetLowestBase(std::span<const PeerCopy> sources) {
  return std::ranges::min_element(sources, {}, &PeerCopy::GetBase)->GetBasePoint();
}

SpaceUse GetSpaceUse(const DiskSpaceMonitor& space, const SegmentCopy& copy) {
  if (copy.IsOptional()) return SpaceUse::kOptionalCopy;
  return copy.state.IsFilling() ? SpaceUse::kNewCopy : space.GetCatchUpUse(SpaceUse::kPageWrite);
}

// The copy's oldest redo holds every later WAL file, including those of the live chunks that are logged during a
// transfer. Only the materializer can release them, and it needs the transfer's lock.
bool ShouldYieldToMaterializer(CopyStore& store, const SegmentCopy& copy) {
  return store.GetDiskSpace().IsReclaiming() && copy.damaged_pages.empty() &&
         std::min(copy.indexed_lsn, store.GetEpochs().GetMaterializableLsn(copy)) > copy.page_base.lsn;
}

// Cleaning also needs that lock, so consecutive transfers would keep each other's dead images.
bool ShouldWaitForCleaning(CopyStore& store, const SegmentCopy& copy) {
  return store.GetDiskSpace().IsReclaiming() && copy.transfer_completion_time &&
         GetTime() < *copy.transfer_completion_time + kMaxCleaningPeriodCount * store.GetOptions().gossip_period &&
         PlanCleaningStep(store, store.GetDiskSpace(), nullptr).has_value();
}

}  // namespace

struct PageTransfer::Job {
  // The replies of one source that had pages.
  struct Speed {
    // The requests of one connection wait for each other.
    [[nodiscard]] double GetSecondsPerByte() const {
      return duration / 1.0s / static_cast<double>(bytes * request_count);
    }

    Duration duration{};
    uint64_t bytes = 0;
    int reply_count = 0;
    size_t request_count = 1;
  };

  SegmentCopy& copy;
  // Its stripes are those that no fiber has taken, or that were returned after a failure.
  TransferPlan plan;
  const bool is_large = plan.stripes.size() >= kMinLargeStripeCount;
  size_t running_count = 0;
  uint64_t stored_bytes = 0;
  ConditionVariable stripe_condition;
  // The source of the fastest reply, unless it has failed since, and the time that a full stripe takes at that rate.
  const Peer* fastest_peer = nullptr;
  std::chrono::duration<double> fastest_stripe_duration{};
  // The sources that have had a request abandoned. Their replies would still cross the link, so they get no more.
  MemberSet abandoned_sources = 0;
  // By PeerCopy::member_index.
  std::map<size_t, Speed> speeds;
};

// Fetches the job's stripes from one peer, one at a time. After a failure, it leaves that stripe to the other sources.
class PageTransfer::StripeSource final : public CopySource {
 public:
  // `request_count` instances share the connection.
  StripeSource(PageTransfer& transfer, Job& job, const PeerCopy& source, size_t loop_index, size_t request_count)
      : transfer_(transfer), job_(job), source_(source), loop_index_(loop_index), request_count_(request_count) {}

  absl::StatusOr<ImageBatch> FetchImages() override {
    while (job_.copy.IsUsable() && (!job_.plan.stripes.empty() || job_.running_count > 0)) {
      if (job_.plan.stripes.empty()) {
        job_.stripe_condition.Wait();
        continue;
      }
      if ((job_.abandoned_sources & GetMemberBit(source_.member_index)) != 0) break;
      if (ShouldYieldToMaterializer(transfer_.store_, job_.copy)) {
        RecordProbe("storage.transfer_yielded");
        break;
      }
      first_page_ = job_.plan.stripes.front();
      job_.plan.stripes.pop_front();
      ++job_.running_count;
      // The size of a stripe is known only afterwards, so each is charged like the previous one.
      transfer_.throttle_.WaitForBudget(stripe_bytes_);
      absl::StatusOr<pb::FetchPagesReply> reply = RequestStripe();
      if (reply.ok()) {
        // The images may be newer than this node's minimum read point, but not than the source's.
        transfer_.store_.GetEpochs().AdoptProgress(reply->progress());
        stripe_bytes_ = reply->contents().size();
        if (!reply->image_sizes().empty()) return TakeImages(*reply);
      }
      HandleStoreResult(reply.status());
      HEXAD_RETURN_IF_ERROR(reply.status());
    }
    return ImageBatch();
  }

  void HandleStoreResult(const absl::Status& status) override {
    --job_.running_count;
    job_.stripe_condition.NotifyAll();
    if (status.ok()) {
      transfer_.fetched_bytes_ += stripe_bytes_;
      job_.stored_bytes += stripe_bytes_;
      job_.copy.transfer->set_copied_bytes(job_.copy.transfer->copied_bytes() + full_stripe_bytes_);
      return;
    }
    spdlog::debug("segment {}: fetching pages from {} failed: {}", job_.copy.segment,
                  source_.peer->gossip_client.GetAddress(), status.ToString());
    job_.plan.stripes.push_back(first_page_);
    if (job_.fastest_peer == source_.peer.get()) job_.fastest_peer = nullptr;
  }

 private:
  // Also fails if another source of the job is much faster.
  absl::StatusOr<pb::FetchPagesReply> RequestStripe() {
    pb::FetchPagesRequest request;
    *request.mutable_copy() = CreateCopyReference(job_.copy.segment, source_.description.status().copy_id());
    request.set_changed_after(job_.copy.page_base.lsn.GetValue());
    request.set_min_base_lsn(job_.plan.new_base.lsn.GetValue());
    request.set_first_page_index(first_page_);
    request.set_page_count(transfer_.options_.transfer_page_count);
    struct PendingCall {
      absl::StatusOr<pb::FetchPagesReply> reply;
      Event finished;
    };
    const auto call = std::make_shared<PendingCall>();
    const TimePoint start_time = GetTime();
    // `peer` keeps `client` alive.
    Spawn([call, peer = source_.peer, &client = source_.peer->GetPageClient(loop_index_), request,
           timeout = transfer_.options_.fetch_timeout] {
      call->reply = client.CallWithProgressTimeout<pb::FetchPagesReply>(request, timeout);
      call->finished.Notify();
    });
    // A request waits for all earlier ones of its connection.
    const size_t queue_factor = std::max<size_t>(request_count_ / transfer_.options_.transfer_requests_per_peer, 1);
    while (!call->finished.Wait(GetTime() + kSlowSourceCheckPeriod)) {
      if (job_.fastest_peer == nullptr || job_.fastest_peer == source_.peer.get() ||
          GetTime() - start_time < kSlowSourceFactor * queue_factor * job_.fastest_stripe_duration) {
        continue;
      }
      RecordProbe("storage.slow_source_abandoned");
      source_.peer->MarkSlow();
      job_.abandoned_sources |= GetMemberBit(source_.member_index);
      return absl::DeadlineExceededError("another source is much faster");
    }
    if (call->reply.ok() && !call->reply->contents().empty()) {
      RecordReply(GetTime() - start_time, call->reply->contents().size());
    }
    return std::move(call->reply);
  }

  void RecordReply(Duration duration, uint64_t bytes) {
    Job::Speed& speed = job_.speeds[source_.member_index];
    speed = {speed.duration + duration, speed.bytes + bytes, speed.reply_count + 1, request_count_};
    const std::chrono::duration<double> stripe_duration =
        duration * (static_cast<double>(full_stripe_bytes_) / static_cast<double>(bytes));
    if (job_.fastest_peer == nullptr || stripe_duration < job_.fastest_stripe_duration) {
      job_.fastest_peer = source_.peer.get();
      job_.fastest_stripe_duration = stripe_duration;
    }
  }

  PageTransfer& transfer_;
  Job& job_;
  const PeerCopy& source_;
  const size_t loop_index_;
  const size_t request_count_;
  const uint64_t full_stripe_bytes_ = transfer_.options_.transfer_page_count * kPageBytes;
  // Of the last stripe.
  PageIndex first_page_ = 0;
  uint64_t stripe_bytes_ = full_stripe_bytes_;
};

PageTransfer::PageTransfer(CopyStore& store, const StorageOptions& options, std::span<EventLoop* const> transfer_loops,
                           CatchUpThrottle& throttle)
    : store_(store),
      options_(options),
      transfer_loops_(transfer_loops),
      throttle_(throttle),
      transfer_slots_(options.max_transfer_count) {}

PageTransfer::Result PageTransfer::TransferPages(SegmentCopy& copy, std::span<const PeerCopy> sources) {
  const DiskSpaceMonitor& space = store_.GetDiskSpace();
  if (!space.HasSpace(GetSpaceUse(space, copy), kMaxPageImageBytes * options_.transfer_page_count) ||
      ShouldWaitForCleaning(store_, copy)) {
    return Result::kIncomplete;
  }
  if (!transfer_slots_.Acquire(sources.size(), GetTime() + options_.gossip_period)) return Result::kQueued;
  // The chain may have grown during the wait.
  const bool is_needed = copy.HasPages() && copy.chain.GetTail() < GetLowestBase(sources).lsn;
  if (is_needed) {
    copy.page_write_request_deadline =
        copy.IsWritingPages() ? GetTime() + kLockRequestPeriodCount * options_.gossip_period : TimePoint::min();
  }
  const bool is_complete = is_needed && !copy.IsWritingPages() && RunTransfer(copy, sources);
  transfer_slots_.Release();
  return is_complete ? Result::kComplete : Result::kIncomplete;
}

TransferPlan PageTransfer::PlanTransfer(SegmentCopy& copy, std::span<const PeerCopy> sources) const {
  if (std::optional<TransferPlan> plan = std::exchange(copy.unfinished_transfer, std::nullopt);
      plan && copy.chain.GetTail() < plan->new_base.lsn &&
      std::ranges::any_of(sources, [&](const PeerCopy& source) { return source.GetBase() >= plan->new_base.lsn; })) {
    RecordProbe("storage.transfer_resumed");
    return *std::move(plan);
  }
  RecordProbe(copy.page_base.lsn == Lsn() ? "storage.full_transfer" : "storage.incremental_transfer");
  PageIndex page_limit = 0;
  for (const PeerCopy& source : sources) {
    page_limit = std::max(page_limit, std::min(source.description.page_limit(), kMaxSegmentPageCount));
  }
  TransferPlan plan{.new_base = GetLowestBase(sources)};
  for (PageIndex page = 0; page < page_limit; page += options_.transfer_page_count) plan.stripes.push_back(page);
  plan.total_stripe_count = plan.stripes.size();
  return plan;
}

bool PageTransfer::RunTransfer(SegmentCopy& copy, std::span<const PeerCopy> sources) {
  const PageWriteLock lock(copy);
  const TimePoint start_time = GetTime();
  Job job{copy, PlanTransfer(copy, sources)};
  size_t max_loop_count = transfer_loops_.size();
  if (store_.GetEpochs().IsVolumeCommitting()) max_loop_count = std::min(max_loop_count, kMaxLoadedLoopCount);
  // Each loop may leave a file incomplete, which a node that is short of space would have to clean.
  if (store_.GetDiskSpace().IsReclaiming()) max_loop_count = 1;
  const size_t loop_count = std::clamp<size_t>(job.plan.stripes.size() / kStripesPerLoop, 1, max_loop_count);
  PageImport import(store_, copy, transfer_loops_.first(loop_count), GetSpaceUse(store_.GetDiskSpace(), copy),
                    job.is_large);
  // The pages supersede these chunks.
  if (store_.GetDiskSpace().IsReclaiming()) copy.chain.TrimDetachedUpTo(job.plan.new_base.lsn);
  const uint64_t stripe_bytes = options_.transfer_page_count * kPageBytes;
  copy.transfer.emplace().set_segment(copy.segment);
  copy.transfer->set_total_bytes(job.plan.total_stripe_count * stripe_bytes);
  copy.transfer->set_copied_bytes((job.plan.total_stripe_count - job.plan.stripes.size()) * stripe_bytes);

  FetchStripes(job, sources, import, loop_count);

  // Pages that are newer than the base are valid, so an incomplete transfer stores them too.
  std::vector<PageFile> files;
  bool is_stored = import.Finish(files).ok();
  const bool has_all_stripes = is_stored && job.plan.stripes.empty();
  if (has_all_stripes || !files.empty()) {
    is_stored &=
        store_.GetManifests().CommitFetchedPages(copy, files, has_all_stripes ? job.plan.new_base : ChainPoint());
  }
  const bool is_complete = is_stored && has_all_stripes;
  if (is_complete) {
    copy.transfer_completion_time = GetTime();
    spdlog::info("segment {}: transferred the pages up to {} from {} peers in {} ms: {} bytes", copy.segment,
                 job.plan.new_base.lsn, sources.size(), (GetTime() - start_time) / 1ms, job.stored_bytes);
  } else {
    RecordProbe("storage.transfer_interrupted");
    if (is_stored && copy.damaged_pages.empty()) copy.unfinished_transfer = std::move(job.plan);
  }
  copy.transfer.reset();
  return is_complete;
}

void PageTransfer::FetchStripes(Job& job, std::span<const PeerCopy> sources, PageImport& import, size_t loop_count) {
  std::vector<const PeerCopy*> fast_sources;
  std::vector<const PeerCopy*> slow_sources;
  for (const PeerCopy& source : sources) (source.peer->IsSlow() ? slow_sources : fast_sources).push_back(&source);
  for (const auto& group : {fast_sources, slow_sources}) {
    if (group.empty()) continue;
    // Every source gets the same number of connections, and every loop at least one.
    const size_t connection_count = (loop_count + group.size() - 1) / group.size() * group.size();
    size_t max_request_count = options_.transfer_requests_per_peer;
    if (job.is_large && !store_.GetEpochs().IsVolumeCommitting()) {
      max_request_count *= std::max<size_t>(kMinUnloadedConnectionCount / connection_count, 1);
    }
    const auto is_filling = [](const PeerCopy* source) { return source->description.is_node_filling(); };
    // A node that is filling gets one request at a time. If the other sources are slow, it still supplies most pages.
    const bool spares_filling_nodes = job.is_large && !std::ranges::all_of(group, is_filling);
    const size_t fiber_count = connection_count * max_request_count;
    RunConcurrently(fiber_count, fiber_count, [&](size_t index) {
      const size_t connection_index = index % connection_count;
      const size_t loop_index = connection_index % loop_count;
      const PeerCopy* peer_copy = group[connection_index % group.size()];
      const size_t request_count = spares_filling_nodes && is_filling(peer_copy) ? 1 : max_request_count;
      if (index / connection_count >= request_count) return RecordProbe("storage.filling_source_spared");
      StripeSource source(*this, job, *peer_copy, loop_index, request_count);
      import.CopyFrom(source, *EventLoop::GetCurrent(), loop_index).IgnoreError();
    });
  }
  // A short transfer abandons no request, but the next ones should not wait for the same source.
  double min_seconds_per_byte = std::numeric_limits<double>::infinity();
  for (const auto& [index, speed] : job.speeds) {
    min_seconds_per_byte = std::min(min_seconds_per_byte, speed.GetSecondsPerByte());
  }
  for (const PeerCopy* source : fast_sources) {
    const auto entry = job.speeds.find(source->member_index);
    if (entry != job.speeds.end() && entry->second.duration > entry->second.reply_count * kMinSlowRequestDuration &&
        entry->second.GetSecondsPerByte() > kSlowSourceFactor * min_seconds_per_byte) {
      source->peer->MarkSlow();
    }
  }
}

}  // namespace hexad::storage
