#include "storage/repair/file_check.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "runtime/probe.h"

namespace hexad::storage {
namespace {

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
    const uint64_t first_number = segment == position.segment() ? position.page_file_number() : 0;
    const auto record = std::ranges::lower_bound(records, first_number, {}, &pb::PageFileRecord::number);
    if (record == records.end()) continue;
    position.set_segment(segment);
    position.set_page_file_number(record->number() + 1);
    const CopyPointer checked_copy = copy;
    return {CheckIndex(store, *checked_copy, *record), position};
  }
  return {};
}

}  // namespace hexad::storage
