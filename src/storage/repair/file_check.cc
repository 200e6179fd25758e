#include "storage/repair/file_check.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "runtime/probe.h"
#include "storage/deltas/delta_file.h"

namespace hexad::storage {
namespace {

// In FileCheckPosition.page_file_number, a copy's delta files follow its page files, at this plus their ranks.
constexpr uint64_t kFirstDeltaFilePosition = uint64_t{1} << 63;

// Files are checked by descending number. In ascending order, a pass would not end while a copy creates files faster
// than they are checked.
uint64_t GetFileRank(uint64_t number) { return kFirstDeltaFilePosition / 2 - number; }

absl::Status ClassifyError(const absl::Status& status) {
  return status.ok() || IsResourceShortage(status) ? status : absl::DataLossError(status.message());
}

absl::Status CheckAndRepairManifest(ManifestStore& manifests) {
  absl::Status status = ClassifyError(manifests.CheckSavedManifest());
  if (absl::IsDataLoss(status)) {
    RecordProbe("storage.manifest_damaged");
    spdlog::warn("the manifest will be written again: {}", GetMessage(status));
    manifests.SaveManifest();
  }
  return status;
}

// The copy's delta file with the lowest rank that is at least `first_rank`.
std::optional<pb::DeltaFileRecord> FindNextDeltaFile(const SegmentCopy& copy, uint64_t first_rank) {
  const pb::DeltaFileRecord* next = nullptr;
  for (const DeltaList::Entry& file : copy.deltas.GetFiles()) {
    const uint64_t rank = GetFileRank(file.record.number());
    if (rank >= first_rank && (next == nullptr || rank < GetFileRank(next->number()))) next = &file.record;
  }
  return next == nullptr ? std::nullopt : std::optional(*next);
}

absl::Status CheckDeltaFile(CopyStore& store, SegmentCopy& copy, const pb::DeltaFileRecord& record) {
  absl::Status status = ClassifyError(ReadDeltaFile(store.GetEnvironment().GetDisk(), copy.id, record).status());
  if (!copy.IsUsable() || !copy.deltas.HasFile(record)) return absl::OkStatus();
  if (absl::IsDataLoss(status) && copy.deltas.MarkFileDamaged(record)) {
    RecordProbe("storage.delta_file_damaged");
    spdlog::warn("{} will be written again: {}", GetDeltaFileName(copy.id, record.number()), GetMessage(status));
  }
  return status;
}

}  // namespace

absl::Status CheckIndex(CopyStore& store, SegmentCopy& copy, const pb::PageFileRecord& record) {
  absl::Status status = ClassifyError(CheckPageFileIndex(store.GetEnvironment().GetDisk(), copy.id, record));
  // A file that has become obsolete meanwhile may have been removed.
  if (!copy.IsUsable() || !copy.pages.HasFile(record.number())) return absl::OkStatus();
  if (absl::IsDataLoss(status) && copy.pages.MarkFileDamaged(record.number())) {
    RecordProbe("storage.page_file_damaged");
    spdlog::warn("the pages of {} will be moved to a new file: {}", GetPageFileName(copy.id, record.number()),
                 GetMessage(status));
  }
  return status;
}

FileCheckResult CheckNextFile(CopyStore& store, pb::FileCheckPosition position) {
  const pb::Manifest& manifest = store.GetManifests().GetManifest();
  if (position.run_id() != manifest.run_id()) {
    position.Clear();
    position.set_run_id(manifest.run_id());
    position.set_wal_end_position(store.GetWal().GetDurablePosition());
    return {CheckAndRepairManifest(store.GetManifests()), position};
  }

  // Older files are kept only for peers, and each chunk is verified when it is read.
  WalPosition wal_position = std::max(position.wal_position(), MakeWalPosition(manifest.first_wal_file(), 0));
  if (wal_position < std::min(position.wal_end_position(), store.GetWal().GetDurablePosition())) {
    const absl::Status status = store.GetWal().CheckGroups(wal_position, store.GetOptions().background_write_bytes);
    position.set_wal_position(wal_position);
    return {ClassifyError(status), position};
  }

  const auto& copies = store.GetCopies();
  for (const auto& [segment, copy] : std::ranges::subrange(copies.lower_bound(position.segment()), copies.end())) {
    if (!copy->HasPages()) continue;
    const std::vector<pb::PageFileRecord> records = copy->pages.ListFiles();
    const uint64_t first_rank = segment == position.segment() ? position.page_file_number() : 0;
    const auto record = std::find_if(records.rbegin(), records.rend(), [&](const pb::PageFileRecord& file) {
      return GetFileRank(file.number()) >= first_rank;
    });
    const CopyPointer checked_copy = copy;
    if (record != records.rend()) {
      position.set_segment(segment);
      position.set_page_file_number(GetFileRank(record->number()) + 1);
      return {CheckIndex(store, *checked_copy, *record), position};
    }
    const std::optional<pb::DeltaFileRecord> delta_file =
        FindNextDeltaFile(*copy, first_rank - std::min(first_rank, kFirstDeltaFilePosition));
    if (!delta_file) continue;
    position.set_segment(segment);
    position.set_page_file_number(kFirstDeltaFilePosition + GetFileRank(delta_file->number()) + 1);
    return {CheckDeltaFile(store, *checked_copy, *delta_file), position,
            static_cast<int>(delta_file->size_bytes() / store.GetOptions().background_write_bytes) + 1};
  }
  return {};
}

}  // namespace hexad::storage
