#include "storage/copy/manifest.h"

#include <string>

#include "metadata/state_file.h"
#include "protocol/format_version.h"
#include "runtime/check.h"
#include "storage/disk_io.h"

namespace hexad::storage {
namespace {

absl::Status ReadManifest(Disk& disk, pb::Manifest& manifest, uint32_t& format_version) {
  HEXAD_ASSIGN_OR_RETURN(const std::string contents, metadata::ReadWholeFile(disk, kManifestFileName, ReadWithRetries));
  return metadata::ParseStateFile(kManifestFileName, contents, manifest, format_version);
}

}  // namespace

absl::StatusOr<pb::Manifest> ReadManifest(Disk& disk) {
  pb::Manifest manifest;
  uint32_t format_version = 0;
  HEXAD_RETURN_IF_ERROR(ReadManifest(disk, manifest, format_version));
  return manifest;
}

absl::Status CheckManifest(Disk& disk, std::string_view expected_contents) {
  HEXAD_ASSIGN_OR_RETURN(const auto file, disk.OpenFile(std::string(kManifestFileName), FileMode::kDirectExisting));
  HEXAD_ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  HEXAD_ASSIGN_OR_RETURN(const AlignedBuffer contents, ReadBlocks(*file, 0, size));
  uint32_t format_version = 0;
  pb::Manifest manifest;
  HEXAD_RETURN_IF_ERROR(
      metadata::ParseStateFile(kManifestFileName, {contents.data(), contents.size()}, manifest, format_version));
  if (manifest.SerializeAsString() == expected_contents) return absl::OkStatus();
  return absl::DataLossError("the manifest is not the one that was last written");
}

absl::Status RaiseFormatVersion(Disk& disk) {
  uint32_t format_version = 0;
  pb::Manifest manifest;
  HEXAD_RETURN_IF_ERROR(ReadManifest(disk, manifest, format_version));
  return format_version == kFormatVersion ? absl::OkStatus() : WriteManifest(disk, manifest);
}

absl::Status WriteManifest(Disk& disk, const pb::Manifest& manifest) {
  return metadata::WriteStateFile(disk, kManifestFileName, manifest);
}

}  // namespace hexad::storage
