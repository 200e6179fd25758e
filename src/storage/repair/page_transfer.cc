#include "storage/repair/page_transfer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/pages/cleaning_policy.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {
namespace {

// A repeated transfer waits for cleaning for at most this many gossip periods.
constexpr int kMaxCleaningPeriodCount = 3;
// A request is abandoned once it has taken this many times as long as another source needs for a full stripe.
constexpr int kSlowSourceFactor = 16;
constexpr Duration kSlowSourceCheckPeriod = 500ms;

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
  SegmentCopy& copy;
  // Its stripes are those that no fiber has taken, or that were returned after a failure.
  TransferPlan plan;
  // Used on the background loop only.
  PageFileWriter writer;
  size_t running_count = 0;
  // Once false, no stripe succeeds, because one may have been written in part.
  bool has_space = true;
  ConditionVariable stripe_condition;
  // The source of the fastest reply, unless it has failed since, and the time that a full stripe takes at that rate.
  const Peer* fastest_peer = nullptr;
  std::chrono::duration<double> fastest_stripe_duration{};
};

PageTransfer::PageTransfer(CopyStore& store, const StorageOptions& options, EventLoop& background_loop,
                           CatchUpThrottle& throttle)
    : store_(store),
      options_(options),
      background_loop_(background_loop),
      throttle_(throttle),
      transfer_slots_(options.max_transfer_count) {}

bool PageTransfer::TransferPages(SegmentCopy& copy, std::span<const PeerCopy> sources) {
  const DiskSpaceMonitor& space = store_.GetDiskSpace();
  if (!space.HasSpace(GetSpaceUse(space, copy), kMaxPageImageBytes * options_.transfer_page_count)) return false;
  if (ShouldWaitForCleaning(store_, copy)) return false;
  if (!transfer_slots_.Acquire(sources.size(), GetTime() + options_.gossip_period)) return false;
  // The chain may have grown during the wait.
  const bool is_needed = copy.HasPages() && copy.chain.GetTail() < GetLowestBase(sources).lsn;
  const bool is_complete = is_needed && !copy.IsWritingPages() && RunTransfer(copy, sources);
  transfer_slots_.Release();
  return is_complete;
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
  Job job{copy, PlanTransfer(copy, sources), store_.CreatePageWriter(copy, GetSpaceUse(store_.GetDiskSpace(), copy))};
  // The pages supersede these chunks.
  if (store_.GetDiskSpace().IsReclaiming()) copy.chain.TrimDetachedUpTo(job.plan.new_base.lsn);
  const uint64_t stripe_bytes = options_.transfer_page_count * kPageBytes;
  copy.transfer.emplace().set_segment(copy.segment);
  copy.transfer->set_total_bytes(job.plan.total_stripe_count * stripe_bytes);
  copy.transfer->set_copied_bytes((job.plan.total_stripe_count - job.plan.stripes.size()) * stripe_bytes);

  std::vector<const PeerCopy*> fast_sources;
  std::vector<const PeerCopy*> slow_sources;
  for (const PeerCopy& source : sources) (source.peer->IsSlow() ? slow_sources : fast_sources).push_back(&source);
  for (const auto& group : {fast_sources, slow_sources}) {
    if (group.empty()) continue;
    const size_t fiber_count = group.size() * options_.transfer_requests_per_peer;
    RunConcurrently(fiber_count, fiber_count, [&](size_t index) { FetchStripes(job, *group[index % group.size()]); });
  }

  // Pages that are newer than the base are valid, so an incomplete transfer stores them too.
  absl::StatusOr<std::vector<PageFile>> files;
  RunOnLoop(background_loop_, [&] { files = job.writer.Finish(); });
  const bool has_all_stripes = job.plan.stripes.empty();
  bool is_stored = files.ok();
  if (is_stored && (has_all_stripes || !files->empty())) {
    is_stored =
        store_.GetManifests().CommitFetchedPages(copy, *files, has_all_stripes ? job.plan.new_base : ChainPoint());
  }
  const bool is_complete = is_stored && has_all_stripes;
  if (is_complete) {
    copy.transfer_completion_time = GetTime();
    spdlog::info("segment {}: transferred the pages up to {} from {} peers in {} ms", copy.segment,
                 job.plan.new_base.lsn, sources.size(), (GetTime() - start_time) / 1ms);
  } else {
    RecordProbe("storage.transfer_interrupted");
    if (is_stored && copy.damaged_pages.empty()) copy.unfinished_transfer = std::move(job.plan);
  }
  copy.transfer.reset();
  return is_complete;
}

// Returns at the source's first failure, and leaves that stripe to the others.
void PageTransfer::FetchStripes(Job& job, const PeerCopy& source) {
  // The size of a stripe is known only afterwards, so each is charged like the previous one.
  uint64_t stripe_bytes = options_.transfer_page_count * kPageBytes;
  while (job.copy.IsUsable() && (!job.plan.stripes.empty() || job.running_count > 0)) {
    if (job.plan.stripes.empty()) {
      job.stripe_condition.Wait();
      continue;
    }
    if (ShouldYieldToMaterializer(store_, job.copy)) return RecordProbe("storage.transfer_yielded");
    const PageIndex first_page = job.plan.stripes.front();
    job.plan.stripes.pop_front();
    ++job.running_count;
    throttle_.WaitForBudget(stripe_bytes);
    const absl::StatusOr<uint64_t> received_bytes = FetchStripe(job, source, first_page);
    --job.running_count;
    job.stripe_condition.NotifyAll();
    if (!received_bytes.ok()) {
      spdlog::debug("segment {}: fetching pages from {} failed: {}", job.copy.segment,
                    source.peer->page_client.GetAddress(), received_bytes.status().ToString());
      job.plan.stripes.push_back(first_page);
      if (job.fastest_peer == source.peer.get()) job.fastest_peer = nullptr;
      return;
    }
    stripe_bytes = *received_bytes;
    fetched_bytes_ += stripe_bytes;
    pb::NodeStatus::Transfer& transfer = *job.copy.transfer;
    transfer.set_copied_bytes(transfer.copied_bytes() + options_.transfer_page_count * kPageBytes);
  }
}

absl::StatusOr<pb::FetchPagesReply> PageTransfer::RequestStripe(Job& job, const PeerCopy& source,
                                                                const pb::FetchPagesRequest& request) {
  struct PendingCall {
    absl::StatusOr<pb::FetchPagesReply> reply;
    Event finished;
  };
  const auto call = std::make_shared<PendingCall>();
  const TimePoint start_time = GetTime();
  Spawn(background_loop_, [call, peer = source.peer, request, timeout = options_.fetch_timeout] {
    call->reply = peer->page_client.CallWithProgressTimeout<pb::FetchPagesReply>(request, timeout);
    call->finished.Notify();
  });
  while (!call->finished.Wait(GetTime() + kSlowSourceCheckPeriod)) {
    if (job.fastest_peer == nullptr || job.fastest_peer == source.peer.get() ||
        GetTime() - start_time < kSlowSourceFactor * job.fastest_stripe_duration) {
      continue;
    }
    RecordProbe("storage.slow_source_abandoned");
    source.peer->MarkSlow();
    return absl::DeadlineExceededError("another source is much faster");
  }
  if (call->reply.ok() && !call->reply->images().empty()) {
    const double stripe_fraction =
        static_cast<double>(call->reply->ByteSizeLong()) / static_cast<double>(request.page_count() * kPageBytes);
    const std::chrono::duration<double> stripe_duration = (GetTime() - start_time) / stripe_fraction;
    if (job.fastest_peer == nullptr || stripe_duration < job.fastest_stripe_duration) {
      job.fastest_peer = source.peer.get();
      job.fastest_stripe_duration = stripe_duration;
    }
  }
  return std::move(call->reply);
}

absl::StatusOr<uint64_t> PageTransfer::FetchStripe(Job& job, const PeerCopy& source, PageIndex first_page) {
  pb::FetchPagesRequest request;
  *request.mutable_copy() = CreateCopyReference(job.copy.segment, source.description.status().copy_id());
  request.set_changed_after(job.copy.page_base.lsn.GetValue());
  request.set_min_base_lsn(job.plan.new_base.lsn.GetValue());
  request.set_first_page_index(first_page);
  request.set_page_count(options_.transfer_page_count);

  HEXAD_ASSIGN_OR_RETURN(pb::FetchPagesReply reply, RequestStripe(job, source, request));
  uint64_t received_bytes = 0;
  const auto write_images = [&]() -> absl::Status {
    // Freed on this loop too.
    const auto images = std::move(*reply.mutable_images());
    for (const std::string& image : images) {
      if (!IsValidPageImage(job.copy.segment, image)) return absl::DataLossError("a page image has a wrong checksum");
      received_bytes += image.size();
    }
    for (const std::string& image : images) {
      if (job.has_space && !job.writer.AddImage(image)) job.has_space = false;
      if (!job.has_space) return absl::ResourceExhaustedError("the disk has no space for the pages");
    }
    return absl::OkStatus();
  };
  absl::Status status;
  RunOnLoop(background_loop_, [&] { status = write_images(); });
  // The images may be newer than this node's minimum read point, but not than the source's. A stripe that
  // found no space has stored some of them.
  store_.GetEpochs().AdoptProgress(reply.progress());
  HEXAD_RETURN_IF_ERROR(status);
  return received_bytes;
}

}  // namespace hexad::storage
