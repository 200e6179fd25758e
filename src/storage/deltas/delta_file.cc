#include "storage/deltas/delta_file.h"

#include <spdlog/spdlog.h>

#include "protocol/checksum.h"
#include "protocol/encoding.h"
#include "runtime/check.h"
#include "runtime/probe.h"

namespace hexad::storage {
namespace {

constexpr std::string_view kFormatTag = "HXDELTA1";
constexpr size_t kHeaderBytes = kFormatTag.size() + 2 * sizeof(uint64_t);

std::string EncodeHeader(uint64_t copy_id, uint64_t number) {
  std::string header(kFormatTag);
  AppendFixed(copy_id, header);
  AppendFixed(number, header);
  return header;
}

absl::Status WriteBlocks(Disk& disk, const std::string& name, std::string_view blocks, size_t write_bytes) {
  HEXAD_ASSIGN_OR_RETURN(const std::unique_ptr<File> file, disk.OpenFile(name, FileMode::kDirect));
  for (size_t offset = 0; offset < blocks.size(); offset += write_bytes) {
    const WriteRequest request{offset, blocks.substr(offset, write_bytes)};
    HEXAD_RETURN_IF_ERROR(file->Write({&request, 1}));
  }
  return file->Sync();
}

}  // namespace

std::string GetDeltaFileName(uint64_t copy_id, uint64_t number) {
  return fmt::format("{}{:016x}-{:010}", kDeltaFilePrefix, copy_id, number);
}

uint64_t GetDeltaFileBytes(const Delta& delta) { return RoundUpToBlock(kHeaderBytes + delta.contents.size()); }

absl::StatusOr<pb::DeltaFileRecord> WriteDeltaFile(Environment& environment, const StorageOptions& options,
                                                   uint64_t copy_id, uint64_t number, const Delta& delta) {
  AlignedBuffer buffer;
  buffer.reserve(GetDeltaFileBytes(delta));
  buffer.append(EncodeHeader(copy_id, number)).append(delta.contents);
  pb::DeltaFileRecord record;
  record.set_number(number);
  record.set_size_bytes(buffer.size());
  record.set_checksum(ComputeChecksum({buffer.data(), buffer.size()}));
  record.set_begin_lsn(delta.begin.GetValue());
  record.set_end_lsn(delta.end.lsn.GetValue());
  record.set_end_record_count(delta.end.record_count);
  record.set_redo_bytes(delta.redo_bytes);
  buffer.resize(GetDeltaFileBytes(delta));

  Disk& disk = environment.GetDisk();
  const std::string name = GetDeltaFileName(copy_id, number);
  absl::Status status =
      WriteBlocks(disk, name, {buffer.data(), buffer.size()}, RoundDownToBlock(options.background_write_bytes));
  if (!IsResourceShortage(status)) {
    ExitOnDiskError(environment, status, name);
    return record;
  }
  RecordProbe("storage.delta_write_refused");
  spdlog::warn("a delta file will be written again later: {}", GetMessage(status));
  const absl::Status removal_status = RetryWhileDiskIsFull([&] { return disk.RemoveFile(name); });
  if (!absl::IsNotFound(removal_status)) ExitOnDiskError(environment, removal_status, name);
  return status;
}

absl::StatusOr<std::string> ReadDeltaFile(Disk& disk, uint64_t copy_id, const pb::DeltaFileRecord& record) {
  const std::string name = GetDeltaFileName(copy_id, record.number());
  HEXAD_ASSIGN_OR_RETURN(const std::unique_ptr<File> file, disk.OpenFile(name, FileMode::kDirectExisting));
  HEXAD_ASSIGN_OR_RETURN(const AlignedBuffer buffer, ReadBlocks(*file, 0, record.size_bytes()));
  const std::string_view bytes(buffer.data(), buffer.size());
  if (ComputeChecksum(bytes) != record.checksum() || !bytes.starts_with(EncodeHeader(copy_id, record.number()))) {
    return MakeError(absl::StatusCode::kDataLoss, "{} has a wrong checksum or header", name);
  }
  return std::string(bytes.substr(kHeaderBytes));
}

}  // namespace hexad::storage
