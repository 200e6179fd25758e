#include "storage/service/volume_service.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "absl/container/inlined_vector.h"
#include "protocol/checksum.h"
#include "protocol/cuts.h"
#include "protocol/page_outline.h"
#include "protocol/read_batch.h"
#include "protocol/read_versions.h"
#include "runtime/fiber.h"
#include "storage/pages/cleaning_policy.h"
#include "storage/pages/page_builder.h"
#include "storage/pages/page_image.h"
#include "storage/repair/file_check.h"

namespace hexad::storage {
namespace {

// Enough to keep a disk busy. The main loop may decode this many batches in a row.
constexpr size_t kConcurrentDigestBatchCount = 4;
// A request that took longer was delayed by something other than its own work.
constexpr Duration kMaxDigestPause = 1s;
// A request checks files for about this long.
constexpr Duration kFileCheckDuration = 50ms;
constexpr size_t kMaxDamageReportCount = 64;

std::string_view GetPageBytes(const Page& page) { return {reinterpret_cast<const char*>(&page), sizeof page}; }

}  // namespace

PageIndex GetWrittenPageLimit(const SegmentCopy& copy) {
  PageIndex limit = std::max(copy.pages.GetPageLimit(), copy.redo.GetPageLimit());
  copy.chain.VisitChunks(copy.indexed_lsn, [&](const ChunkLocation& chunk) {
    limit = std::max(limit, chunk.max_page + 1);
    return true;
  });
  return limit;
}

VolumeService::VolumeService(Environment& environment, CopyStore& store, PageCache& cache,
                             const StorageOptions& options, const Materializer& materializer, Gossip& gossip,
                             MembershipFollower& memberships, const RetiredFileCollector& retired_files)
    : environment_(environment),
      store_(store),
      cache_(cache),
      options_(options),
      materializer_(materializer),
      gossip_(gossip),
      memberships_(memberships),
      retired_files_(retired_files),
      batch_executor_(store, cache) {}

void VolumeService::AddHandlers(RpcServer& server) {
  const auto add_handler =
      [&]<typename Request, typename Reply>(absl::Status (VolumeService::*handler)(const Request&, Reply&)) {
        server.HandleCalls<Request, Reply>(std::bind_front(handler, this));
      };
  add_handler(&VolumeService::HandleFence);
  add_handler(&VolumeService::HandleReadTail);
  add_handler(&VolumeService::HandleReadChainPoints);
  add_handler(&VolumeService::HandleEnterEpoch);
  add_handler(&VolumeService::HandleReadPage);
  add_handler(&VolumeService::HandleReadBatch);
  add_handler(&VolumeService::HandleDigestPages);
  add_handler(&VolumeService::HandleNodeStatus);
}

absl::Status VolumeService::CheckEpoch(Epoch epoch) const {
  if (epoch == store_.GetEpochs().GetEpoch()) return absl::OkStatus();
  return MakeError(absl::StatusCode::kFailedPrecondition, "the request is for epoch {}, but node {} is in epoch {}",
                   epoch, options_.name, store_.GetEpochs().GetEpoch());
}

absl::StatusOr<CopyPointer> VolumeService::FindUsableCopy(SegmentId segment, uint64_t copy_id) {
  CopyPointer copy = store_.FindCopy(segment, copy_id);
  if (copy != nullptr && copy->IsUsable()) return copy;
  if (copy == nullptr) memberships_.RequestRefresh();
  return MakeError(absl::StatusCode::kUnavailable, "copy {:016x} of segment {} is {} on node {}", copy_id, segment,
                   copy == nullptr ? "absent" : "corrupt", options_.name);
}

absl::Status VolumeService::HandleFence(const pb::FenceRequest& request, pb::FenceReply& reply) {
  store_.GetEpochs().EnterEpoch(request.volume_epoch());
  store_.GetEpochs().AdoptStorageLimit(request);
  HEXAD_RETURN_IF_ERROR(store_.GetWal().CheckProgress());
  if (request.has_storage_limit_lsn()) store_.GetManifests().SaveManifest();
  store_.GetEpochs().WaitUntilEpochIsDurable();
  HEXAD_RETURN_IF_ERROR(CheckEpoch(request.volume_epoch().epoch()));
  reply.set_durable_lsn(store_.GetEpochs().GetDurableLsn().GetValue());
  for (const auto& [segment, copy] : store_.GetCopies()) {
    // No cut can shorten a page file or a delta file. A log node has neither, and so does not bound the cut.
    if (!copy->is_log_only) reply.set_min_read_point(store_.GetEpochs().GetMinReadPoint().GetValue());
    if (copy->HasPages()) reply.set_delta_end_lsn(std::max(reply.delta_end_lsn(), copy->manifest_base.lsn.GetValue()));
    pb::CopyStatus& status = *reply.add_copies();
    copy->GetStatus(status);
    status.set_has_damaged_tail(store_.HasDamagedTail(*copy));
    status.set_record_count(copy->chain.FindPoint(copy->chain.GetScl()).record_count);
  }
  return absl::OkStatus();
}

absl::Status VolumeService::HandleReadTail(const pb::ReadTailRequest& request, pb::ReadTailReply& reply) {
  const size_t max_bytes = request.yields_to_commits() ? options_.background_write_bytes : options_.max_fetch_bytes;
  const size_t max_count =
      request.yields_to_commits() ? options_.loaded_fetch_chunk_count : options_.max_fetch_chunk_count;
  // The last piece of a hole is not held back, so neither is a short hole.
  const bool is_throttled =
      request.yields_to_commits() &&
      std::ranges::any_of(request.ranges(), [&](const pb::ReadTailRequest::Range& range) {
        const CopyPointer copy = store_.FindCopy(range.segment(), range.copy_id());
        return copy != nullptr && copy->chain
                                          .ListChunks(Lsn::FromValue(range.after_lsn()),
                                                      Lsn::FromValue(range.last_lsn()), SIZE_MAX, max_count + 1)
                                          .size() > max_count;
      });
  if (is_throttled && !log_read_throttle_.WaitForTurn(options_.fetch_timeout / 3)) {
    return MakeError(absl::StatusCode::kUnavailable, "node {} is supplying chunks to other peers", options_.name);
  }
  const TimePoint start_time = GetTime();
  std::string& output = *reply.mutable_chunks();
  for (const pb::ReadTailRequest::Range& range : request.ranges()) {
    HEXAD_RETURN_IF_ERROR(CheckEpoch(request.epoch()));
    HEXAD_ASSIGN_OR_RETURN(const CopyPointer copy, FindUsableCopy(range.segment(), range.copy_id()));
    const Lsn after = Lsn::FromValue(range.after_lsn());
    const Lsn last = Lsn::FromValue(range.last_lsn());
    if (after >= last) continue;
    // An incomplete answer would pass for the end of the log (I6).
    if (after < copy->chain.GetStart() || last > copy->chain.GetScl()) {
      return MakeError(absl::StatusCode::kOutOfRange, "chunks from {} to {} were requested, but the copy has {} to {}",
                       after, last, copy->chain.GetStart(), copy->chain.GetScl());
    }
    const std::vector<ChunkLocation> chunks = copy->chain.ListChunks(after, last, max_bytes - output.size(), max_count);
    HEXAD_ASSIGN_OR_RETURN(const std::vector<std::string> contents, store_.GetChunkLog().ReadChunks(*copy, chunks));
    for (const std::string& chunk : contents) output += chunk;
    if (output.size() >= max_bytes || chunks.size() == max_count) break;
  }
  if (is_throttled) log_read_throttle_.RecordRead(GetTime() - start_time);
  return CheckEpoch(request.epoch());
}

absl::Status VolumeService::HandleReadChainPoints(const pb::ReadChainPointsRequest& request,
                                                  pb::ReadChainPointsReply& reply) {
  HEXAD_RETURN_IF_ERROR(CheckEpoch(request.epoch()));
  const Lsn lsn = Lsn::FromValue(request.lsn());
  for (const pb::ReadChainPointsRequest::Copy& reference : request.copies()) {
    HEXAD_ASSIGN_OR_RETURN(const CopyPointer copy, FindUsableCopy(reference.segment(), reference.copy_id()));
    if (lsn < copy->chain.GetStart()) {
      return MakeError(absl::StatusCode::kOutOfRange, "the chain of segment {} on node {} starts at {}, above lsn {}",
                       copy->segment, options_.name, copy->chain.GetStart(), lsn);
    }
    const ChainPoint point = copy->chain.FindPoint(std::min(lsn, copy->chain.GetScl()));
    reply.add_lsns(point.lsn.GetValue());
    reply.add_record_counts(point.record_count);
  }
  return absl::OkStatus();
}

absl::Status VolumeService::HandleEnterEpoch(const pb::EnterEpochRequest& request, pb::EnterEpochReply& /*reply*/) {
  store_.GetEpochs().EnterEpoch(request.volume_epoch());
  store_.GetEpochs().WaitUntilEpochIsDurable();
  return absl::OkStatus();
}

absl::StatusOr<CopyPointer> VolumeService::FindVersion(const pb::SegmentVersion& version) {
  const Lsn snapshot_lsn = Lsn::FromValue(version.snapshot_lsn());
  const Lsn required_scl = Lsn::FromValue(version.required_scl());
  if (snapshot_lsn.GetEpoch() > store_.GetEpochs().GetEpoch()) return CheckEpoch(snapshot_lsn.GetEpoch());
  HEXAD_ASSIGN_OR_RETURN(CopyPointer copy, FindUsableCopy(version.segment(), version.copy_id()));
  if (copy->is_log_only || copy->state.IsFilling() || !copy->HasLoadedDeltas()) {
    return MakeError(absl::StatusCode::kUnavailable, "the copy of segment {} on node {} is {}", copy->segment,
                     options_.name, copy->is_log_only ? "log-only" : "incomplete");
  }
  if (copy->chain.GetScl() < required_scl || IsVoid(store_.GetEpochs().GetVolumeEpoch(), required_scl)) {
    if (version.is_retry()) gossip_.RequestRecords(copy, required_scl);
    return MakeError(absl::StatusCode::kUnavailable, "required_scl {} of segment {} is void, or above the SCL {}",
                     required_scl, copy->segment, copy->chain.GetScl());
  }
  if (IsVoid(store_.GetEpochs().GetVolumeEpoch(), snapshot_lsn)) {
    return MakeError(absl::StatusCode::kOutOfRange, "a recovery has discarded snapshot_lsn {}", snapshot_lsn);
  }
  return copy;
}

absl::Status VolumeService::CheckPage(const pb::SegmentVersion& version, PageIndex index, const Page& page) const {
  if (const Lsn snapshot_lsn = Lsn::FromValue(version.snapshot_lsn()); page.lsn > snapshot_lsn) {
    return MakeError(absl::StatusCode::kOutOfRange, "page {} of segment {} is stored at {}, above snapshot_lsn {}",
                     index, version.segment(), page.lsn, snapshot_lsn);
  }
  if (!IsPageInvalid(page)) return absl::OkStatus();
  return MakeError(absl::StatusCode::kDataLoss,
                   "page {} of segment {} is invalid until it is initialized again, because a committed redo record "
                   "did not apply to it. The log of node {} names the record",
                   index, version.segment(), options_.name);
}

absl::Status VolumeService::HandleReadPage(const pb::ReadPageRequest& request, pb::ReadPageReply& reply) {
  ++page_read_count_;
  HEXAD_ASSIGN_OR_RETURN(const CopyPointer copy, FindVersion(request.version()));
  const Lsn snapshot_lsn = Lsn::FromValue(request.version().snapshot_lsn());
  Page page;
  HEXAD_RETURN_IF_ERROR(ReadCachedPage(store_, cache_, copy, request.page_index(), snapshot_lsn, page));
  HEXAD_RETURN_IF_ERROR(CheckPage(request.version(), request.page_index(), page));
  reply.mutable_page()->assign(GetPageBytes(page));
  return absl::OkStatus();
}

absl::Status VolumeService::HandleReadBatch(const pb::ReadBatchRequest& request, pb::ReadBatchReply& reply) {
  const Lsn snapshot_lsn = Lsn::FromValue(request.snapshot_lsn());
  absl::InlinedVector<ReadableVersion, 32> versions;
  pb::SegmentVersion segment_version;
  segment_version.set_snapshot_lsn(request.snapshot_lsn());
  for (std::string_view input = request.versions(); !input.empty();) {
    const std::optional<BatchedVersion> version = ConsumeVersion(input, snapshot_lsn);
    if (!version || versions.size() == kMaxBatchReadCount) {
      return MakeError(absl::StatusCode::kInvalidArgument, "version {} is malformed, or beyond the limit of {}",
                       versions.size(), kMaxBatchReadCount);
    }
    segment_version.set_segment(version->segment);
    segment_version.set_copy_id(version->copy_id);
    segment_version.set_required_scl(version->required_scl.GetValue());
    versions.push_back({FindVersion(segment_version).value_or(nullptr), snapshot_lsn});
  }
  absl::InlinedVector<BatchedRead, 32> reads;
  for (std::string_view input = request.reads(); !input.empty();) {
    const std::optional<BatchedRead> read = ConsumeRead(input);
    if (!read || read->version_index >= versions.size() || reads.size() == kMaxBatchReadCount) {
      return MakeError(absl::StatusCode::kInvalidArgument, "read {} is malformed, or beyond the limit of {}",
                       reads.size(), kMaxBatchReadCount);
    }
    reads.push_back(*read);
  }
  page_read_count_ += reads.size();
  const TimePoint start_time = GetTime();
  batch_executor_.ExecuteReads(versions, reads, *reply.mutable_results());
  ++read_batch_count_;
  read_batch_duration_ += GetTime() - start_time;
  return absl::OkStatus();
}

absl::Status VolumeService::HandleDigestPages(const pb::DigestPagesRequest& request, pb::DigestPagesReply& reply) {
  absl::Status status = ExecuteDigestRequest(request, reply);
  const auto report = std::ranges::find(damage_reports_, request.run_id(), &DamageReport::run_id);
  if (report != damage_reports_.end()) {
    if (request.has_file_check_position()) reply.set_damage_report(report->description);
  } else if (request.run_id() != 0 && !reply.damage_report().empty()) {
    if (damage_reports_.size() == kMaxDamageReportCount) damage_reports_.pop_front();
    damage_reports_.push_back({request.run_id(), reply.damage_report()});
  }
  return status;
}

absl::Status VolumeService::ExecuteDigestRequest(const pb::DigestPagesRequest& request, pb::DigestPagesReply& reply) {
  if (request.has_file_check_position()) {
    return RunVerificationStep([&] { return CheckFiles(request.file_check_position(), reply); });
  }
  if (!request.outline_queries().empty()) return RunVerificationStep([&] { return OutlinePages(request, reply); });
  HEXAD_ASSIGN_OR_RETURN(const CopyPointer copy, FindVersion(request.version()));
  const PageIndex page_limit = GetWrittenPageLimit(*copy);
  if (request.first_page_index() >= page_limit) return absl::OkStatus();
  absl::Status status = RunVerificationStep([&] { return DigestPages(request, page_limit, reply); });
  if (!absl::IsUnavailable(status) || !request.accepts_damage_report() || copy->damaged_pages.empty()) return status;
  reply.set_damage_report(fmt::format("page {} of segment {} is damaged", *copy->damaged_pages.begin(), copy->segment));
  return absl::OkStatus();
}

absl::Status VolumeService::RunVerificationStep(absl::FunctionRef<absl::Status()> work) {
  const std::scoped_lock lock(digest_mutex_);
  // Idle for as long as the previous request took, so that commits keep half of the disk and of this loop.
  SleepUntil(next_digest_time_);
  const TimePoint start_time = GetTime();
  absl::Status status = work();
  next_digest_time_ = GetTime() + std::min(GetTime() - start_time, kMaxDigestPause);
  return status;
}

absl::Status VolumeService::CheckFiles(pb::FileCheckPosition position, pb::DigestPagesReply& reply) {
  for (const TimePoint end_time = GetTime() + kFileCheckDuration; GetTime() < end_time;) {
    const FileCheckResult result = CheckNextFile(store_, position);
    if (!result.status.ok() && !absl::IsDataLoss(result.status)) {
      // The request is repeated, which must not lose a report: the file may have been replaced by then.
      if (reply.damage_report().empty()) return result.status;
      break;
    }
    if (!result.status.ok()) reply.set_damage_report(std::string(result.status.message()));
    if (!result.next_position) return absl::OkStatus();
    position = *result.next_position;
  }
  *reply.mutable_next_file_check_position() = std::move(position);
  return absl::OkStatus();
}

absl::Status VolumeService::DigestPages(const pb::DigestPagesRequest& request, PageIndex page_limit,
                                        pb::DigestPagesReply& reply) {
  const size_t batch_page_count = options_.batch_page_count;
  for (size_t begin = request.first_page_index(); begin < page_limit && reply.digests().empty();) {
    const size_t end = std::min<size_t>(page_limit, begin + options_.digest_page_count);
    std::vector<std::optional<uint32_t>> digests(end - begin);
    absl::Status status;
    RunConcurrently((digests.size() - 1) / batch_page_count + 1, kConcurrentDigestBatchCount, [&](size_t batch_index) {
      const size_t offset = batch_index * batch_page_count;
      const auto batch = std::span(digests).subspan(offset, std::min(batch_page_count, digests.size() - offset));
      if (status.ok()) status.Update(DigestBatch(request.version(), begin + offset, batch));
    });
    HEXAD_RETURN_IF_ERROR(status);
    for (const std::optional<uint32_t>& digest : digests) {
      if (digest) {
        reply.add_page_indexes(begin);
        reply.add_digests(*digest);
      }
      ++begin;
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<Page>> VolumeService::ReadVersion(const pb::SegmentVersion& version,
                                                             std::span<const PageIndex> indexes) {
  Yield();
  // The copy may have failed or been removed during the previous read.
  HEXAD_ASSIGN_OR_RETURN(const CopyPointer copy, FindVersion(version));
  return ReadPages(store_, *copy, indexes, Lsn::FromValue(version.snapshot_lsn()));
}

absl::Status VolumeService::DigestBatch(const pb::SegmentVersion& version, PageIndex first_index,
                                        std::span<std::optional<uint32_t>> digests) {
  std::vector<PageIndex> indexes(digests.size());
  std::iota(indexes.begin(), indexes.end(), first_index);
  HEXAD_ASSIGN_OR_RETURN(const std::vector<Page> pages, ReadVersion(version, indexes));
  for (size_t index = 0; index < pages.size(); ++index) {
    HEXAD_RETURN_IF_ERROR(CheckPage(version, indexes[index], pages[index]));
    // Page::checksum and Page::reserved are always zero here.
    if (pages[index].lsn != Lsn()) digests[index] = ComputeChecksum(GetPageBytes(pages[index]));
  }
  return absl::OkStatus();
}

absl::Status VolumeService::OutlinePages(const pb::DigestPagesRequest& request, pb::DigestPagesReply& reply) {
  struct Batch {
    const pb::SegmentVersion& version;
    std::span<const PageIndex> indexes;
    size_t first_rank;
  };
  std::vector<Batch> batches;
  size_t page_count = 0;
  for (const pb::DigestPagesRequest::OutlineQuery& query : request.outline_queries()) {
    for (std::span rest(query.page_indexes().data(), query.page_indexes_size()); !rest.empty();) {
      const size_t size = std::min(rest.size(), options_.batch_page_count);
      batches.push_back({query.version(), rest.first(size), std::exchange(page_count, page_count + size)});
      rest = rest.subspan(size);
    }
  }
  if (page_count > kMaxOutlineCount) {
    return MakeError(absl::StatusCode::kInvalidArgument, "outline_queries has {} pages, but the limit is {}",
                     page_count, kMaxOutlineCount);
  }
  std::vector<std::string> outlines(page_count);
  RunConcurrently(batches.size(), batches.size(), [&](size_t batch_index) {
    const auto& [version, indexes, first_rank] = batches[batch_index];
    const absl::StatusOr<std::vector<Page>> pages = ReadVersion(version, indexes);
    for (size_t index = 0; pages.ok() && index < indexes.size(); ++index) {
      const Page& page = (*pages)[index];
      if (CheckPage(version, indexes[index], page).ok()) outlines[first_rank + index] = EncodePageOutline(page);
    }
  });
  for (const std::string& outline : outlines) {
    reply.add_outline_sizes(outline.size());
    *reply.mutable_outlines() += outline;
  }
  return absl::OkStatus();
}

uint64_t VolumeService::ComputeReclaimableBytes() const {
  uint64_t total_bytes = ComputeReclaimableGarbageBytes(store_) + retired_files_.GetFileBytes() +
                         store_.GetManifests().ComputeReclaimableWalBytes() + store_.GetPinnedPageBytes();
  for (const CopySet::RemovedCopy& copy : store_.GetRemovedCopies()) {
    for (const pb::PageFileRecord& file : copy.record.page_files()) total_bytes += file.index_offset();
    for (const pb::DeltaFileRecord& file : copy.record.delta_files()) total_bytes += file.size_bytes();
  }
  return total_bytes;
}

absl::Status VolumeService::HandleNodeStatus(const pb::NodeStatusRequest& request, pb::NodeStatus& reply) {
  HEXAD_RETURN_IF_ERROR(store_.GetWal().CheckProgress());
  if (!request.snapshot().empty()) HEXAD_RETURN_IF_ERROR(memberships_.InstallSnapshot(request.snapshot()));
  HEXAD_RETURN_IF_ERROR(memberships_.WaitForRevision(request.min_revision()));
  gossip_.HandleStatusRequest(request);
  HEXAD_ASSIGN_OR_RETURN(const DiskSpace space, environment_.GetDisk().GetSpace());
  reply.set_capacity_bytes(space.capacity_bytes);
  reply.set_available_bytes(space.available_bytes);
  reply.set_space_level(store_.GetDiskSpace().GetLevel());
  reply.set_reserve_bytes(store_.GetDiskSpace().GetReserveBytes());
  if (reply.reserve_bytes() > 0) {
    reply.set_learner_space_bytes(store_.GetDiskSpace().GetLearnerBytes() +
                                  static_cast<int64_t>(ComputeReclaimableBytes()));
  }
  reply.set_invalid_page_count(store_.GetInvalidPageCount());

  store_.GetEpochs().WaitUntilEpochIsDurable();
  reply.set_node_name(options_.name);
  reply.set_incarnation(store_.GetIncarnation());
  reply.set_run_id(store_.GetManifests().GetManifest().run_id());
  reply.set_wal_position(store_.GetWal().GetDurablePosition());
  reply.set_epoch(store_.GetEpochs().GetEpoch());
  *reply.mutable_metadata_position() = store_.GetMetadataPosition();
  reply.set_revision(memberships_.GetRevision());
  reply.set_backlog_bytes(materializer_.GetBacklog().total_bytes);
  reply.set_stored_bytes(store_.GetPageFileBytes() + store_.GetDeltaFileBytes() + store_.GetWal().GetFileBytes());
  for (const auto& [segment, copy] : store_.GetCopies()) {
    pb::CopyStatus& status = *reply.add_copies();
    copy->GetStatus(store_.GetEpochs().GetDurableLsn(), status);
    status.set_has_damaged_tail(store_.HasDamagedTail(*copy));
    status.set_fetch_progress_count(copy->fetch_progress_count);
    if (copy->HasPages()) {
      status.set_size_bytes(copy->pages.GetLiveBytes() + copy->GetBacklogBytes());
    }
    if (copy->transfer) *reply.add_transfers() = *copy->transfer;
  }
  return absl::OkStatus();
}

}  // namespace hexad::storage
