#include "storage/repair/page_transfer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {

struct PageTransfer::Job {
  SegmentCopy& copy;
  // Used on the background loop only.
  PageFileWriter writer;
  ChainPoint new_base{Lsn::GetMax()};
  // The first page of each range that no fiber has taken, or that was returned after a failure.
  std::deque<PageIndex> stripes;
  size_t running_count = 0;
  ConditionVariable stripe_condition;
};

PageTransfer::PageTransfer(CopyStore& store, const StorageOptions& options, EventLoop& background_loop,
                           CatchUpThrottle& throttle)
    : store_(store), options_(options), background_loop_(background_loop), throttle_(throttle) {}

bool PageTransfer::TransferPages(SegmentCopy& copy, std::span<const PeerCopy> sources) {
  if (copy.IsWritingPages()) return false;
  RecordProbe(copy.chain.GetBase() == Lsn() ? "storage.full_transfer" : "storage.incremental_transfer");
  const PageWriteLock lock(copy);
  const TimePoint start_time = GetTime();
  Job job{copy, copy.pages.CreateWriter()};
  PageIndex page_limit = 0;
  for (const PeerCopy& source : sources) {
    job.new_base = std::min(job.new_base, source.GetBasePoint());
    page_limit = std::max(page_limit, std::min(source.description.page_limit(), kMaxSegmentPageCount));
  }
  for (PageIndex page = 0; page < page_limit; page += options_.transfer_page_count) job.stripes.push_back(page);
  copy.transfer.emplace().set_segment(copy.segment);
  copy.transfer->set_total_bytes(uint64_t{page_limit} * kPageBytes);

  const size_t fiber_count = sources.size() * options_.transfer_requests_per_peer;
  RunConcurrently(fiber_count, fiber_count, [&](size_t index) { FetchStripes(job, sources[index % sources.size()]); });

  const bool is_complete = job.stripes.empty();
  if (is_complete) {
    std::vector<PageFile> files;
    RunOnLoop(background_loop_, [&] { files = job.writer.Finish(); });
    store_.GetManifests().CommitPages(copy, files, job.new_base);
    spdlog::info("segment {}: transferred the pages up to {} from {} peers in {} ms", copy.segment, job.new_base.lsn,
                 sources.size(), (GetTime() - start_time) / 1ms);
  } else {
    RecordProbe("storage.transfer_abandoned");
    RunOnLoop(background_loop_, [&] { job.writer.Discard(); });
  }
  copy.transfer.reset();
  return is_complete;
}

// Returns at the source's first failure, and leaves that stripe to the others.
void PageTransfer::FetchStripes(Job& job, const PeerCopy& source) {
  // The size of a stripe is known only afterwards, so each is charged like the previous one.
  uint64_t stripe_bytes = options_.transfer_page_count * kPageBytes;
  while (job.copy.IsUsable() && (!job.stripes.empty() || job.running_count > 0)) {
    if (job.stripes.empty()) {
      job.stripe_condition.Wait();
      continue;
    }
    const PageIndex first_page = job.stripes.front();
    job.stripes.pop_front();
    ++job.running_count;
    throttle_.WaitForBudget(stripe_bytes);
    const absl::StatusOr<uint64_t> received_bytes = FetchStripe(job, source, first_page);
    --job.running_count;
    job.stripe_condition.NotifyAll();
    if (!received_bytes.ok()) {
      spdlog::debug("segment {}: fetching pages from {} failed: {}", job.copy.segment,
                    source.peer->page_client.GetAddress(), received_bytes.status().ToString());
      job.stripes.push_back(first_page);
      return;
    }
    stripe_bytes = *received_bytes;
    pb::NodeStatus::Transfer& transfer = *job.copy.transfer;
    transfer.set_copied_bytes(
        std::min(transfer.total_bytes(), transfer.copied_bytes() + options_.transfer_page_count * kPageBytes));
  }
}

absl::StatusOr<uint64_t> PageTransfer::FetchStripe(Job& job, const PeerCopy& source, PageIndex first_page) {
  pb::FetchPagesRequest request;
  *request.mutable_copy() = CreateCopyReference(job.copy.segment, source.description.status().copy_id());
  request.set_changed_after(job.copy.chain.GetBase().GetValue());
  request.set_min_base_lsn(job.new_base.lsn.GetValue());
  request.set_first_page_index(first_page);
  request.set_page_count(options_.transfer_page_count);

  pb::VolumeProgress progress;
  uint64_t received_bytes = 0;
  const auto fetch_and_write = [&]() -> absl::Status {
    HEXAD_ASSIGN_OR_RETURN(const auto reply, source.peer->page_client.Call<pb::FetchPagesReply>(
                                                 request, GetTime() + options_.fetch_timeout));
    for (const std::string& image : reply.images()) {
      if (!IsValidPageImage(job.copy.segment, image)) return absl::DataLossError("a page image has a wrong checksum");
      received_bytes += image.size();
    }
    for (const std::string& image : reply.images()) job.writer.AddImage(image);
    progress = reply.progress();
    return absl::OkStatus();
  };
  absl::Status status;
  RunOnLoop(background_loop_, [&] { status = fetch_and_write(); });
  HEXAD_RETURN_IF_ERROR(status);
  // The images may be newer than this node's minimum read point, but not than the source's.
  store_.GetEpochs().AdoptProgress(progress);
  return received_bytes;
}

}  // namespace hexad::storage
