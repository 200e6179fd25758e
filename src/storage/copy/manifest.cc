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

absl::Status ParseStateFile(std::string_view name, std::string_view bytes, google::protobuf::MessageLite& message,
                            uint32_t& format_version) {
  uint32_t checksum = 0;
  if (!ConsumeFixed(bytes, checksum) || checksum != ComputeChecksum(bytes) || !ConsumeFixed(bytes, format_version)) {
    return MakeError(absl::StatusCode::kDataLoss, "the {} has a wrong checksum", name);
  }
  if (!IsReadableFormatVersion(format_version)) {
    return MakeError(absl::StatusCode::kFailedPrecondition,
                     "the data directory has format version {}, and this program supports at most version {}",
                     format_version, kFormatVersion);
  }
  if (!ParseMessage(bytes, message).ok()) return MakeError(absl::StatusCode::kDataLoss, "the {} is malformed", name);
  return absl::OkStatus();
}

absl::Status ReadStateFile(Disk& disk, std::string_view name, google::protobuf::MessageLite& message,
                           uint32_t& format_version) {
  HEXAD_ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.ListFiles());
  if (std::ranges::find(names, name) == names.end())
    return MakeError(absl::StatusCode::kNotFound, "there is no {}", name);
  HEXAD_ASSIGN_OR_RETURN(const auto file, disk.OpenFile(std::string(name), FileMode::kBuffered));
  HEXAD_ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  std::string contents(size, '\0');
  HEXAD_RETURN_IF_ERROR(ReadWithRetries(*file, {{ReadRequest{0, contents}}}));
  return ParseStateFile(name, contents, message, format_version);
}

}  // namespace

absl::Status ReadStateFile(Disk& disk, std::string_view name, google::protobuf::MessageLite& message) {
  uint32_t format_version = 0;
  return ReadStateFile(disk, name, message, format_version);
}

absl::StatusOr<pb::Manifest> ReadManifest(Disk& disk) {
  pb::Manifest manifest;
  HEXAD_RETURN_IF_ERROR(ReadStateFile(disk, kManifestFileName, manifest));
  return manifest;
}

absl::Status CheckManifest(Disk& disk, std::string_view expected_contents) {
  HEXAD_ASSIGN_OR_RETURN(const auto file, disk.OpenFile(std::string(kManifestFileName), FileMode::kDirectExisting));
  HEXAD_ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  HEXAD_ASSIGN_OR_RETURN(const AlignedBuffer contents, ReadBlocks(*file, 0, size));
  uint32_t format_version = 0;
  pb::Manifest manifest;
  HEXAD_RETURN_IF_ERROR(
      ParseStateFile(kManifestFileName, {contents.data(), contents.size()}, manifest, format_version));
  if (manifest.SerializeAsString() == expected_contents) return absl::OkStatus();
  return absl::DataLossError("the manifest is not the one that was last written");
}

absl::Status RaiseFormatVersion(Disk& disk) {
  uint32_t format_version = 0;
  pb::Manifest manifest;
  HEXAD_RETURN_IF_ERROR(ReadStateFile(disk, kManifestFileName, manifest, format_version));
  return format_version == kFormatVersion ? absl::OkStatus() : WriteManifest(disk, manifest);
}

absl::Status WriteManifest(Disk& disk, const pb::Manifest& manifest) {
  return WriteStateFile(disk, kManifestFileName, manifest);
}

absl::Status WriteStateFile(Disk& disk, std::string_view name, const google::protobuf::MessageLite& message) {
  std::string body;
  AppendFixed(kFormatVersion, body);
  message.AppendToString(&body);
  std::string contents;
  AppendFixed(ComputeChecksum(body), contents);
  contents += body;

  const std::string temporary_name = std::string(name) + ".new";
  HEXAD_ASSIGN_OR_RETURN(const auto file, disk.OpenFile(temporary_name, FileMode::kBuffered));
  HEXAD_RETURN_IF_ERROR(file->Resize(contents.size()));
  HEXAD_RETURN_IF_ERROR(file->WriteDurably({0, contents}));
  HEXAD_RETURN_IF_ERROR(disk.RenameFile(temporary_name, std::string(name)));
  return disk.SyncDirectory();
}

}  // namespace hexad::storage
