#include "metadata/state_file.h"

#include <algorithm>

#include "protocol/checksum.h"
#include "protocol/encoding.h"
#include "protocol/format_version.h"
#include "rpc/channel.h"
#include "runtime/check.h"

namespace hexad::metadata {

absl::StatusOr<std::string> ReadWholeFile(Disk& disk, std::string_view name,
                                          absl::FunctionRef<absl::Status(File&, std::span<const ReadRequest>)> read) {
  HEXAD_ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.ListFiles());
  if (std::ranges::find(names, name) == names.end())
    return MakeError(absl::StatusCode::kNotFound, "there is no {}", name);
  HEXAD_ASSIGN_OR_RETURN(const auto file, disk.OpenFile(std::string(name), FileMode::kBuffered));
  HEXAD_ASSIGN_OR_RETURN(const uint64_t size, file->GetSize());
  std::string contents(size, '\0');
  HEXAD_RETURN_IF_ERROR(read(*file, {{ReadRequest{0, contents}}}));
  return contents;
}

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

absl::Status ReadStateFile(Disk& disk, std::string_view name, google::protobuf::MessageLite& message) {
  const auto read = [](File& file, std::span<const ReadRequest> requests) { return file.Read(requests); };
  HEXAD_ASSIGN_OR_RETURN(const std::string contents, ReadWholeFile(disk, name, read));
  uint32_t format_version = 0;
  return ParseStateFile(name, contents, message, format_version);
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

}  // namespace hexad::metadata
