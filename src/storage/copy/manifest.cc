#include "storage/copy/manifest.h"

#include <algorithm>
#include <string>

#include "protocol/checksum.h"
#include "protocol/encoding.h"
#include "protocol/format_version.h"
#include "rpc/channel.h"
#include "runtime/check.h"
#include "storage/disk_io.h"

namespace hexad::storage {
namespace {

constexpr std::string_view kTemporaryFileName = "manifest.new";

absl::StatusOr<pb::Manifest> ParseManifest(std::string_view bytes, uint32_t& format_version) {
  uint32_t checksum = 0;
  if (!ConsumeFixed(bytes, checksum) || checksum != ComputeChecksum(bytes) || !ConsumeFixed(bytes, format_version)) {
    return absl::DataLossError("the manifest has a wrong checksum");
  }
  if (!IsReadableFormatVersion(format_version)) {
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "the data directory has format version {}, and this program supports at most version {}",
                     format_version, kFormatVersion);
  }
  pb::Manifest manifest;
  if (!ParseMessage(bytes, manifest).ok()) return absl::DataLossError("the manifest is malformed");
  return manifest;
}

absl::StatusOr<pb::Manifest> ReadManifest(Disk& disk, uint32_t& format_version) {
  HEXAD_ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.ListFiles());
  if (std::ranges::find(names, kManifestFileName) == names.end()) return absl::NotFoundError("there is no manifest");
  HEXAD_ASSIGN_OR_RETURN(const auto file, disk.OpenFile(std::string(kManifestFileName), FileMode::kBuffered));
  HEXAD_ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  std::string contents(size, '\0');
  HEXAD_RETURN_IF_ERROR(ReadWithRetries(*file, {{ReadRequest{0, contents}}}));
  return ParseManifest(contents, format_version);
}

}  // namespace

absl::StatusOr<pb::Manifest> ReadManifest(Disk& disk) {
  uint32_t format_version = 0;
  return ReadManifest(disk, format_version);
}

absl::Status CheckManifest(Disk& disk, std::string_view expected_contents) {
  HEXAD_ASSIGN_OR_RETURN(const auto file, disk.OpenFile(std::string(kManifestFileName), FileMode::kDirectExisting));
  HEXAD_ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  HEXAD_ASSIGN_OR_RETURN(const AlignedBuffer contents, ReadBlocks(*file, 0, size));
  uint32_t format_version = 0;
  HEXAD_ASSIGN_OR_RETURN(const pb::Manifest manifest,
                         ParseManifest({contents.data(), contents.size()}, format_version));
  if (manifest.SerializeAsString() == expected_contents) return absl::OkStatus();
  return absl::DataLossError("the manifest is not the one that was last written");
}

absl::Status RaiseFormatVersion(Disk& disk) {
  uint32_t format_version = 0;
  HEXAD_ASSIGN_OR_RETURN(const pb::Manifest manifest, ReadManifest(disk, format_version));
  return format_version == kFormatVersion ? absl::OkStatus() : WriteManifest(disk, manifest);
}

absl::Status WriteManifest(Disk& disk, const pb::Manifest& manifest) {
  std::string body;
  AppendFixed(kFormatVersion, body);
  manifest.AppendToString(&body);
  std::string contents;
  AppendFixed(ComputeChecksum(body), contents);
  contents += body;

  const std::string temporary_name(kTemporaryFileName);
  HEXAD_ASSIGN_OR_RETURN(const auto file, disk.OpenFile(temporary_name, FileMode::kBuffered));
  HEXAD_RETURN_IF_ERROR(file->Resize(contents.size()));
  HEXAD_RETURN_IF_ERROR(file->WriteDurably({0, contents}));
  HEXAD_RETURN_IF_ERROR(disk.RenameFile(temporary_name, std::string(kManifestFileName)));
  return disk.SyncDirectory();
}

}  // namespace hexad::storage
