#include "storage/copy/copy_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "protocol/checksum.h"
#include "protocol/cuts.h"
#include "protocol/encoding.h"
#include "rpc/channel.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/copy/manifest.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {
namespace {

pb::CopyRecord CreateCopyRecord(SegmentId segment, uint64_t copy_id, bool is_log_only) {
  pb::CopyRecord record;
  record.set_segment(segment);
  record.set_copy_id(copy_id);
  record.set_log_only(is_log_only);
  return record;
}

pb::CopyRecord DescribeCopy(const SegmentCopy& copy) {
  pb::CopyRecord record = CreateCopyRecord(copy.segment, copy.id, copy.is_log_only);
  record.set_is_failed(copy.is_failed);
  if (copy.is_failed) return record;
  record.set_base_lsn(copy.manifest_base.GetValue());
  for (pb::PageFileRecord& file : copy.pages.ListFiles()) *record.add_page_files() = std::move(file);
  return record;
}

void AppendExtents(std::span<const ChunkLocation> chunks, std::vector<WalExtent>& extents) {
  for (const ChunkLocation& chunk : chunks) extents.push_back({chunk.position, chunk.size});
}

// Restores the invariant of SegmentCopy::indexed_lsn after the chain has lost chunks at either end.
void AlignRedoWithChain(SegmentCopy& copy) {
  if (copy.is_log_only) return;
  copy.indexed_lsn = std::clamp(copy.indexed_lsn, copy.chain.GetBase(), copy.chain.GetTail());
  copy.built_pages.Clear();
  copy.redo.RemoveRecordsAbove(copy.indexed_lsn);
  copy.redo.ReleaseRecordsUpTo(copy.chain.GetBase());
  copy.indexed_bytes = copy.chain.GetRedoBytes(copy.chain.GetBase(), copy.indexed_lsn);
}

}  // namespace

CopyStore::CopyStore(Environment& environment, const StorageOptions& options, pb::Manifest manifest)
    : environment_(environment),
      options_(options),
      manifest_(std::move(manifest)),
      file_remover_(environment, options),
      wal_(environment, options, manifest_.incarnation(), file_remover_),
      volume_epoch_(manifest_.progress().volume_epoch()),
      durable_lsn_(Lsn::FromValue(manifest_.progress().durable_lsn())),
      min_read_point_(Lsn::FromValue(manifest_.progress().min_read_point())) {}

absl::Status CopyStore::Recover() {
  HEXAD_RETURN_IF_ERROR(RemoveUnusedPageFiles());
  for (const pb::CopyRecord& record : manifest_.copies()) LoadCopy(record);
  HEXAD_RETURN_IF_ERROR(
      wal_.Recover(manifest_.first_wal_file(), [this](const WalEntry& entry) { return ReplayEntry(entry); }));
  if (wal_.GetDurablePosition() < manifest_.wal_position()) {
    return MakeError(absl::StatusCode::kDataLoss, "the WAL ends at position {:#x}, below the manifest's {:#x}",
                     wal_.GetDurablePosition(), manifest_.wal_position());
  }
  AdvanceScls();
  return absl::OkStatus();
}

absl::Status CopyStore::RemoveUnusedPageFiles() {
  std::set<std::string> used_names;
  for (const pb::CopyRecord& copy : manifest_.copies()) {
    for (const auto& file : copy.page_files()) used_names.insert(GetPageFileName(copy.copy_id(), file.number()));
  }
  HEXAD_ASSIGN_OR_RETURN(const std::vector<std::string> names, environment_.GetDisk().ListFiles());
  for (const std::string& name : names) {
    if (!name.starts_with(kPageFilePrefix) || used_names.contains(name)) continue;
    RecordProbe("storage.unused_page_file");
    HEXAD_RETURN_IF_ERROR(environment_.GetDisk().RemoveFile(name));
  }
  return absl::OkStatus();
}

void CopyStore::LoadCopy(const pb::CopyRecord& record) {
  SegmentCopy& copy = *InsertCopy(record);
  for (const pb::PageFileRecord& file_record : record.page_files()) {
    if (!copy.is_failed) {
      const absl::StatusOr<PageFile> file = LoadPageFile(environment_, copy.id, file_record);
      if (file.ok()) {
        copy.pages.InstallFile(*file, obsolete_files_);
      } else {
        FailCopy(copy, GetMessage(file.status()));
      }
    }
    if (copy.is_failed) obsolete_files_.push_back({GetPageFileName(copy.id, file_record.number())});
  }
}

absl::Status CopyStore::ReplayEntry(const WalEntry& entry) {
  std::string_view payload = entry.payload;
  switch (entry.type) {
    case WalEntryType::kChunk: {
      const absl::StatusOr<Chunk> chunk = ConsumeChunk(payload);
      if (!chunk.ok()) break;
      SegmentCopy* copy = FindRecipient(*chunk);
      if (copy == nullptr) return absl::OkStatus();
      absl::StatusOr<ChunkLocation> location = DecodeChunk(*chunk);
      if (!location.ok()) break;
      location->position = entry.position;
      LinkChunk(*copy, chunk->previous, *location, GetIndexedBytes() < options_.redo_memory_bytes);
      return absl::OkStatus();
    }
    case WalEntryType::kVolumeEpoch: {
      pb::VolumeEpoch volume_epoch;
      if (!ParseMessage(payload, volume_epoch).ok()) break;
      if (volume_epoch.epoch() > GetEpoch()) ApplyEpoch(volume_epoch);
      return absl::OkStatus();
    }
    case WalEntryType::kReadPoints: {
      Lsn durable_lsn;
      Lsn min_read_point;
      if (!ConsumeFixed(payload, durable_lsn) || !ConsumeFixed(payload, min_read_point)) break;
      AdvanceReadPoints(durable_lsn, min_read_point);
      return absl::OkStatus();
    }
    case WalEntryType::kNewCopy: {
      pb::CopyRecord record;
      if (!ParseMessage(payload, record).ok()) break;
      if (entry.position >= manifest_.wal_position()) InsertCopy(record);
      return absl::OkStatus();
    }
  }
  return MakeError(absl::StatusCode::kDataLoss, "malformed WAL entry at position {:#x}", entry.position);
}

void CopyStore::Start() {
  wal_.Start([this] { AdvanceScls(); });
}

void CopyStore::AdvanceScls() {
  for (const auto& [segment, copy] : copies_) copy->chain.AdvanceScl(wal_.GetDurablePosition());
  NotifyChange();
}

bool CopyStore::BindToVolume(uint64_t volume_id) {
  if (manifest_.volume_id() == 0 && volume_id != 0) {
    manifest_.set_volume_id(volume_id);
    SaveManifest();
  }
  return manifest_.volume_id() == volume_id;
}

bool CopyStore::IsVolumeCommitting() const { return durable_lsn_time_ > GetTime() - options_.maintenance_period; }

pb::VolumeProgress CopyStore::GetProgress() const {
  pb::VolumeProgress progress;
  *progress.mutable_volume_epoch() = volume_epoch_;
  progress.set_durable_lsn(durable_lsn_.GetValue());
  progress.set_min_read_point(min_read_point_.GetValue());
  return progress;
}

void CopyStore::EnterEpoch(const pb::VolumeEpoch& volume_epoch) {
  if (volume_epoch.epoch() <= GetEpoch()) return;
  if (!CanEnterEpoch(GetEpoch(), volume_epoch)) {
    // The next start discards the directory.
    environment_.RestartProcess(fmt::format("the node is in epoch {}, and the cuts up to epoch {} have been pruned",
                                            GetEpoch(), volume_epoch.pruned_epoch()));
  }
  ApplyEpoch(MergeCuts(volume_epoch_, volume_epoch));
  LogReadPoints();
  wal_.Append(WalEntryType::kVolumeEpoch, volume_epoch_.SerializeAsString());
  epoch_position_ = wal_.GetAppendPosition();
}

void CopyStore::ApplyEpoch(const pb::VolumeEpoch& volume_epoch) {
  volume_epoch_ = volume_epoch;
  for (const auto& [segment, copy] : copies_) {
    const Lsn old_tail = copy->chain.GetTail();
    copy->chain.RemoveVoidChunks([&](Lsn end) { return IsVoid(volume_epoch_, end); });
    if (copy->chain.GetTail() == old_tail) continue;
    RecordProbe("storage.chain_cut");
    AlignRedoWithChain(*copy);
  }
}

void CopyStore::WaitUntilEpochIsDurable() {
  while (wal_.GetDurablePosition() < epoch_position_) wal_.WaitUntilDurable(epoch_position_);
}

void CopyStore::AdvanceReadPoints(Lsn durable_lsn, Lsn min_read_point) {
  if (durable_lsn.GetEpoch() > GetEpoch()) return;
  if (durable_lsn > durable_lsn_) {
    durable_lsn_ = durable_lsn;
    durable_lsn_time_ = GetTime();
  }
  min_read_point_ = std::max(min_read_point_, std::min(min_read_point, durable_lsn));
}

void CopyStore::AdoptProgress(const pb::VolumeProgress& progress) {
  EnterEpoch(progress.volume_epoch());
  AdvanceReadPoints(Lsn::FromValue(progress.durable_lsn()), Lsn::FromValue(progress.min_read_point()));
}

// Safety does not need these. They keep the tail that recovery reads short after every node has restarted.
void CopyStore::LogReadPoints() {
  std::string payload;
  AppendFixed(durable_lsn_, payload);
  AppendFixed(min_read_point_, payload);
  wal_.Append(WalEntryType::kReadPoints, payload);
  logged_durable_lsn_ = durable_lsn_;
}

std::vector<CopyPointer> CopyStore::ListCopies() const {
  std::vector<CopyPointer> copies;
  copies.reserve(copies_.size());
  for (const auto& [segment, copy] : copies_) copies.push_back(copy);
  return copies;
}

CopyPointer CopyStore::FindCopy(SegmentId segment, uint64_t copy_id) const {
  const auto entry = copies_.find(segment);
  return entry != copies_.end() && entry->second->id == copy_id ? entry->second : nullptr;
}

CopyPointer CopyStore::CreateCopy(SegmentId segment, uint64_t copy_id, bool is_log_only) {
  const pb::CopyRecord record = CreateCopyRecord(segment, copy_id, is_log_only);
  wal_.Append(WalEntryType::kNewCopy, record.SerializeAsString());
  return InsertCopy(record);
}

CopyPointer CopyStore::InsertCopy(const pb::CopyRecord& record) {
  RemoveCopy(record.segment());
  auto copy = std::make_shared<SegmentCopy>(environment_, options_, record);
  copy->materialization_time = GetTime();
  return copies_[record.segment()] = std::move(copy);
}

void CopyStore::RemoveCopy(SegmentId segment) {
  const auto entry = copies_.extract(segment);
  if (entry.empty()) return;
  DiscardContents(*entry.mapped());
  entry.mapped()->is_removed = true;
}

void CopyStore::FailCopy(SegmentCopy& copy, std::string_view reason) {
  if (!copy.IsUsable()) return;
  RecordProbe("storage.copy_failed");
  spdlog::error("copy {:016x} of segment {} has failed: {}", copy.id, copy.segment, reason);
  DiscardContents(copy);
  copy.is_failed = true;
  NotifyChange();
}

// Leaves `copy.pages` as it is, because the background loop may be reading it.
void CopyStore::DiscardContents(SegmentCopy& copy) {
  if (!copy.IsUsable()) return;
  copy.pages.AbandonFiles(obsolete_files_);
  copy.chain = ChunkChain();
  copy.damaged_pages.clear();
  AlignRedoWithChain(copy);
}

void CopyStore::ReportDamagedPages(SegmentCopy& copy, std::span<const PageIndex> pages) {
  if (!copy.IsUsable()) return;
  for (const PageIndex page : pages) {
    if (!copy.damaged_pages.insert(page).second) continue;
    RecordProbe("storage.page_damaged");
    spdlog::warn("page {} of segment {} is damaged, and will be repaired from a peer", page, copy.segment);
  }
}

absl::StatusOr<CopyStore::AppendResult> CopyStore::AppendChunks(std::string_view chunks) {
  AppendResult result;
  if (chunks.empty()) return result;
  const bool has_memory = GetIndexedBytes() < options_.redo_memory_bytes;
  while (!chunks.empty()) {
    HEXAD_ASSIGN_OR_RETURN(const Chunk chunk, ConsumeChunk(chunks));
    if (chunk.end.GetEpoch() > GetEpoch()) {
      return MakeError(absl::StatusCode::kInvalidArgument, "a chunk ends at {}, but the node is in epoch {}", chunk.end,
                       GetEpoch());
    }
    SegmentCopy* copy = FindRecipient(chunk);
    if (copy == nullptr) {
      result.has_unknown_segment |= !copies_.contains(chunk.segment);
      continue;
    }
    HEXAD_ASSIGN_OR_RETURN(ChunkLocation location, DecodeChunk(chunk));
    if (logged_durable_lsn_ < durable_lsn_) LogReadPoints();
    location.position = wal_.Append(WalEntryType::kChunk, chunk.encoded);
    LinkChunk(*copy, chunk.previous, location, has_memory);
    record_count_ += records_.size();
    if (!copy->is_log_only) received_redo_bytes_ += location.redo_bytes;
    result.has_hole |= copy->chain.GetHoleEnd().has_value();
  }
  return result;
}

SegmentCopy* CopyStore::FindRecipient(const Chunk& chunk) const {
  const auto entry = copies_.find(chunk.segment);
  if (entry == copies_.end()) return nullptr;
  SegmentCopy& copy = *entry->second;
  return copy.IsUsable() && copy.chain.IsMissing(chunk.previous) && !IsVoid(volume_epoch_, chunk.end) ? &copy : nullptr;
}

absl::StatusOr<ChunkLocation> CopyStore::DecodeChunk(const Chunk& chunk) {
  records_.clear();
  HEXAD_RETURN_IF_ERROR(DecodeRecords(chunk, decompression_buffer_, records_));
  ChunkLocation location{.end = chunk.end,
                         .size = static_cast<uint32_t>(chunk.encoded.size()),
                         .checksum = ComputeChecksum(chunk.encoded),
                         .min_page = UINT32_MAX};
  for (const RedoRecord& record : records_) {
    location.min_page = std::min(location.min_page, record.page.index);
    location.max_page = std::max(location.max_page, record.page.index);
    location.redo_bytes += RedoIndex::GetRecordBytes(record);
  }
  if (records_.empty() || records_.front().lsn <= chunk.previous || records_.back().lsn > chunk.end ||
      location.max_page >= kMaxSegmentPageCount) {
    return MakeError(absl::StatusCode::kInvalidArgument,
                     "the chunk of segment {} that ends at {} is empty, or has an LSN or page index out of range",
                     chunk.segment, chunk.end);
  }
  return location;
}

void CopyStore::LinkChunk(SegmentCopy& copy, Lsn previous, const ChunkLocation& location, bool has_memory) {
  const bool extends_chain = previous == copy.chain.GetTail();
  copy.chain.AddChunk(previous, location);
  new_chunk_event_.Notify();
  if (!extends_chain || copy.is_log_only) return;
  if (has_memory && previous == copy.indexed_lsn) IndexRecords(copy, location);
  if (copy.indexed_lsn < copy.chain.GetTail()) unindexed_chunk_event_.Notify();
}

void CopyStore::IndexRecords(SegmentCopy& copy, const ChunkLocation& location) {
  copy.redo.AddRecords(records_, block_pool_);
  copy.indexed_lsn = location.end;
  copy.indexed_bytes += location.redo_bytes;
}

void CopyStore::IndexChunk(SegmentCopy& copy, std::string_view encoded_chunk) {
  const absl::StatusOr<Chunk> chunk = ConsumeChunk(encoded_chunk);
  HEXAD_CHECK(chunk.ok(), "ReadChunks returned a chunk that was never accepted");
  if (!copy.IsUsable() || chunk->previous != copy.indexed_lsn || IsVoid(volume_epoch_, chunk->end)) return;
  const absl::StatusOr<ChunkLocation> location = DecodeChunk(*chunk);
  HEXAD_CHECK(location.ok(), "ReadChunks returned a chunk that was never accepted");
  IndexRecords(copy, *location);
}

uint64_t CopyStore::GetIndexedBytes() const {
  uint64_t total_bytes = 0;
  for (const auto& [segment, copy] : copies_) total_bytes += copy->indexed_bytes;
  return total_bytes;
}

uint64_t CopyStore::GetPageFileBytes() const {
  uint64_t total_bytes = 0;
  for (const auto& [segment, copy] : copies_) total_bytes += copy->IsUsable() ? copy->pages.GetStoredBytes() : 0;
  return total_bytes;
}

CopyStore::ChunkContents CopyStore::ReadChunks(SegmentCopy& copy, std::span<const ChunkLocation> chunks) {
  std::vector<WalExtent> extents;
  AppendExtents(chunks, extents);
  return VerifyChunks(copy, chunks, wal_.Read(extents));
}

std::vector<CopyStore::ChunkContents> CopyStore::ReadChunks(std::span<const CopyChunks> requests) {
  std::vector<WalExtent> extents;
  for (const CopyChunks& request : requests) AppendExtents(request.chunks, extents);
  std::vector<std::string> contents = wal_.Read(extents);
  std::vector<ChunkContents> results;
  auto begin = std::make_move_iterator(contents.begin());
  for (const auto& [copy, chunks] : requests) {
    results.push_back(VerifyChunks(*copy, chunks, {begin, begin + std::ssize(chunks)}));
    begin += std::ssize(chunks);
  }
  return results;
}

CopyStore::ChunkContents CopyStore::VerifyChunks(SegmentCopy& copy, std::span<const ChunkLocation> chunks,
                                                 std::vector<std::string> contents) {
  for (size_t index = 0; index < chunks.size(); ++index) {
    const ChunkLocation& chunk = chunks[index];
    if (contents[index].size() == chunk.size && ComputeChecksum(contents[index]) == chunk.checksum) continue;
    absl::Status error =
        MakeError(absl::StatusCode::kDataLoss, "the chunk at WAL position {:#x} is unreadable", chunk.position);
    if (chunk.end <= copy.chain.GetBase()) {
      copy.chain.TrimStart(GetWalFile(chunk.position) + 1);
    } else if (!IsVoid(volume_epoch_, chunk.end)) {
      FailCopy(copy, GetMessage(error));
    }
    return error;
  }
  return contents;
}

Lsn CopyStore::GetMaterializableLsn(const SegmentCopy& copy) const {
  return std::max(copy.chain.GetBase(), copy.chain.FindChunkEnd(std::min(copy.chain.GetScl(), min_read_point_)));
}

void CopyStore::CommitPages(SegmentCopy& copy, std::span<const PageFile> files, Lsn base) {
  for (const PageFile& file : files) {
    if (copy.IsUsable()) {
      copy.pages.InstallFile(file, obsolete_files_);
    } else {
      obsolete_files_.push_back({GetPageFileName(copy.id, file.record.number()), file.file});
    }
    page_write_count_ += file.entries.size();
    Yield();
  }
  copy.manifest_base = std::max(copy.manifest_base, base);
  SaveManifest();
  if (copy.manifest_base > copy.chain.GetScl()) {
    // The WAL position must advance with every SCL, or a rollback to the previous manifest would pass unnoticed (I6).
    LogReadPoints();
    wal_.WaitUntilDurable(wal_.GetAppendPosition());
  }
  if (!copy.IsUsable()) return;
  copy.chain.AdvanceBase(copy.manifest_base);
  AlignRedoWithChain(copy);
  AdvanceScls();
  new_chunk_event_.Notify();
  unindexed_chunk_event_.Notify();
}

void CopyStore::DiscardChunks(SegmentCopy& copy, Lsn base) {
  // A base above the SCL would raise it, over chunks that are not durable.
  copy.manifest_base = std::max(copy.manifest_base, std::min(base, copy.chain.GetScl()));
  copy.chain.AdvanceBase(copy.manifest_base);
}

// Follows the chains' bases and not the newer `manifest_base`, because a chain's chunks above its base must stay
// readable. ReleaseFiles catches up with the difference.
WalFileNumber CopyStore::GetFirstNeededFile() const {
  WalFileNumber first_file = GetWalFile(wal_.GetDurablePosition());
  for (const auto& [segment, copy] : copies_) {
    const ChunkChain& chain = copy->chain;
    first_file = std::min({first_file, chain.GetOldestFile(chain.GetBase()), chain.GetOldestDetachedFile()});
  }
  return first_file;
}

void CopyStore::ReleaseFiles() {
  // Detached chunks were never acknowledged, so a hole that stays open need not hold the WAL.
  const WalFileNumber first_file = wal_.FindFileWithin(2 * options_.max_replay_bytes);
  for (const auto& [segment, copy] : copies_) copy->chain.TrimDetached(first_file);
  if (!obsolete_files_.empty() || GetFirstNeededFile() > manifest_.first_wal_file()) SaveManifest();
}

void CopyStore::SaveManifest() {
  const std::scoped_lock lock(manifest_mutex_);
  *manifest_.mutable_progress() = GetProgress();
  manifest_.set_first_wal_file(GetFirstNeededFile());
  manifest_.set_wal_position(wal_.GetAppendPosition());
  manifest_.clear_copies();
  for (const auto& [segment, copy] : copies_) *manifest_.add_copies() = DescribeCopy(*copy);
  std::vector<ObsoleteFile> obsolete_files = std::exchange(obsolete_files_, {});

  wal_.WaitUntilDurable(manifest_.wal_position());
  ExitOnDiskError(environment_, WriteManifest(environment_.GetDisk(), manifest_), kManifestFileName);

  wal_.ReleaseFiles(manifest_.first_wal_file());
  for (const auto& [segment, copy] : copies_) copy->chain.TrimStart(wal_.GetFirstFile());
  for (ObsoleteFile& file : obsolete_files) file_remover_.RemoveFile(std::move(file));
}

}  // namespace hexad::storage
