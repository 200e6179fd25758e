#include "storage/disk_check.h"

#include "runtime/check.h"
#include "storage/copy/copy_store.h"
#include "storage/copy/manifest.h"
#include "storage/deltas/delta_file.h"

namespace hexad::storage {

absl::StatusOr<DiskCheckResult> CheckDisk(Environment& environment, const StorageOptions& options) {
  absl::StatusOr<pb::Manifest> manifest = ReadManifest(environment.GetDisk());
  if (absl::IsDataLoss(manifest.status())) return DiskCheckResult{{std::string(GetMessage(manifest.status()))}};
  HEXAD_RETURN_IF_ERROR(manifest.status());
  manifest->clear_is_salvage_requested();
  CopyStore store(environment, options, *std::move(manifest));
  const absl::Status status = store.Replay(/*known_position=*/0);
  if (!absl::IsDataLoss(status)) HEXAD_RETURN_IF_ERROR(status);
  DiskCheckResult result{.has_damaged_tail = status.ok() && store.GetWal().HasDamagedTail()};
  if (!status.ok()) result.damage_descriptions.emplace_back(GetMessage(status));
  for (const auto& [segment, copy] : store.GetCopies()) {
    for (const DeltaList::Entry& file : copy->deltas.GetFiles()) {
      const absl::Status file_status = ReadDeltaFile(environment.GetDisk(), copy->id, file.record).status();
      if (IsResourceShortage(file_status)) return file_status;
      if (!file_status.ok()) result.damage_descriptions.emplace_back(GetMessage(file_status));
    }
    if (!copy->IsUsable())
      result.damage_descriptions.push_back(fmt::format("the copy of segment {} has failed", segment));
  }
  return result;
}

absl::Status RequestSalvage(Environment& environment, const StorageOptions& options) {
  HEXAD_ASSIGN_OR_RETURN(pb::Manifest manifest, ReadManifest(environment.GetDisk()));
  manifest.set_is_salvage_requested(true);
  HEXAD_RETURN_IF_ERROR(CopyStore(environment, options, manifest).Replay(/*known_position=*/0));
  return WriteManifest(environment.GetDisk(), manifest);
}

}  // namespace hexad::storage
