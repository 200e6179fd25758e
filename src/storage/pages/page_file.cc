#include "storage/pages/page_file.h"

#include <spdlog/spdlog.h>

#include <cstring>
#include <mutex>
#include <utility>

#include "protocol/checksum.h"
#include "runtime/check.h"
#include "runtime/probe.h"
#include "runtime/synchronization.h"
#include "storage/pages/page_image.h"

namespace hexad::storage {
namespace {

static_assert(sizeof(PageFileEntry) == 16);

absl::StatusOr<AlignedBuffer> ReadIndex(File& file, std::string_view name, const pb::PageFileRecord& record) {
  HEXAD_ASSIGN_OR_RETURN(AlignedBuffer index,
                         ReadBlocks(file, record.index_offset(), record.image_count() * sizeof(PageFileEntry)));
  if (ComputeChecksum({index.data(), index.size()}) != record.index_checksum()) {
    return MakeError(absl::StatusCode::kDataLoss, "the index of {} has a wrong checksum", name);
  }
  return index;
}

}  // namespace

std::string GetPageFileName(uint64_t copy_id, uint64_t number) {
  return fmt::format("{}{:016x}-{:010}", kPageFilePrefix, copy_id, number);
}

absl::StatusOr<PageFile> LoadPageFile(OpenFileCache& open_files, uint64_t copy_id, const pb::PageFileRecord& record) {
  const std::string name = GetPageFileName(copy_id, record.number());
  PageFile file{record, open_files.CreateHandle(name), std::vector<PageFileEntry>(record.image_count())};
  HEXAD_ASSIGN_OR_RETURN(const AlignedBuffer index, ReadIndex(*file.file, name, record));
  std::memcpy(file.entries.data(), index.data(), index.size());
  return file;
}

absl::Status CheckPageFileIndex(Disk& disk, uint64_t copy_id, const pb::PageFileRecord& record) {
  const std::string name = GetPageFileName(copy_id, record.number());
  HEXAD_ASSIGN_OR_RETURN(const std::unique_ptr<File> file, disk.OpenFile(name, FileMode::kDirectExisting));
  return ReadIndex(*file, name, record).status();
}

struct PageFileWriter::Output {
  [[nodiscard]] uint64_t GetSize() const { return buffer_offset + buffer.size(); }

  std::string name;
  PageFile contents;
  FiberMutex open_mutex;
  // Open from the first write until the last is durable.
  std::unique_ptr<File> file;
  size_t running_write_count = 0;
  // The bytes from `buffer_offset` on, which are not yet being written.
  AlignedBuffer buffer{kPageFileFormatTag.data(), kPageFileFormatTag.size()};
  uint64_t buffer_offset = 0;
};

PageFileWriter::PageFileWriter(Environment& environment, const StorageOptions& options,
                               const PageWriteResources& resources, uint64_t copy_id, uint64_t first_number)
    : environment_(environment),
      options_(options),
      resources_(resources),
      copy_id_(copy_id),
      first_number_(first_number) {}

PageFileWriter::~PageFileWriter() = default;

bool PageFileWriter::AddImage(std::string_view image) {
  const bool starts_file = outputs_.empty() || outputs_.back()->GetSize() >= options_.max_page_file_bytes;
  // A file's images and its index are each padded to a block.
  const size_t disk_bytes = image.size() + sizeof(PageFileEntry) + (starts_file ? 2 * kDiskBlockBytes : 0);
  if (!status_.ok() || !resources_.space.TryConsume(resources_.space_use, disk_bytes)) return false;
  if (starts_file) {
    const uint64_t number = first_number_ + resources_.writer_index + outputs_.size() * resources_.writer_count;
    Output& output = *outputs_.emplace_back(std::make_unique<Output>());
    output.name = GetPageFileName(copy_id_, number);
    output.contents.record.set_number(number);
  }
  Output& output = *outputs_.back();
  const PageImageHeader header = GetPageImageHeader(image);
  output.contents.entries.push_back(
      {header.page_index, static_cast<uint16_t>(image.size()), static_cast<uint16_t>(header.is_invalid), header.lsn});
  output.buffer.append(image.data(), image.size());
  if (output.GetSize() >= options_.max_page_file_bytes) {
    AppendIndex(output);
    WriteBlocks(output);
  } else if (output.buffer.size() >= resources_.write_size_factor * options_.background_write_bytes) {
    WriteBlocks(output);
  }
  return true;
}

void PageFileWriter::AppendIndex(Output& output) {
  const std::vector<PageFileEntry>& entries = output.contents.entries;
  const std::string_view index(reinterpret_cast<const char*>(entries.data()), entries.size() * sizeof(PageFileEntry));
  output.buffer.resize(RoundUpToBlock(output.buffer.size()));
  output.contents.record.set_index_offset(output.GetSize());
  output.contents.record.set_image_count(entries.size());
  output.contents.record.set_index_checksum(ComputeChecksum(index));
  output.buffer.append(index.data(), index.size());
  output.buffer.resize(RoundUpToBlock(output.buffer.size()));
}

// Takes the buffer's whole blocks before it suspends, so that other fibers can go on adding images.
void PageFileWriter::WriteBlocks(Output& output) {
  const AlignedBuffer blocks = std::exchange(output.buffer, {});
  const size_t size = RoundDownToBlock(blocks.size());
  if (output.contents.record.image_count() == 0) {
    output.buffer.reserve(resources_.write_size_factor * options_.background_write_bytes + kMaxPageImageBytes);
  }
  output.buffer.append(blocks, size);
  const WriteRequest request{std::exchange(output.buffer_offset, output.buffer_offset + size), {blocks.data(), size}};
  ++output.running_write_count;
  if (const std::scoped_lock lock(output.open_mutex); output.file == nullptr && status_.ok()) {
    absl::StatusOr<std::unique_ptr<File>> file = environment_.GetDisk().OpenFile(output.name, FileMode::kDirect);
    RecordStatus(file.status(), output.name);
    if (file.ok()) output.file = *std::move(file);
    // If the disk is full, the writes find that too.
    if (status_.ok() && resources_.preallocates) output.file->Allocate(options_.max_page_file_bytes).IgnoreError();
  }
  if (status_.ok()) RecordStatus(output.file->Write({&request, 1}), output.name);
  // A complete file joins the cache at once, because a transfer writes hundreds.
  if (--output.running_write_count > 0 || output.contents.record.image_count() == 0) return;
  if (status_.ok() && resources_.preallocates && output.GetSize() < options_.max_page_file_bytes) {
    RecordStatus(output.file->Resize(output.GetSize()), output.name);
  }
  if (status_.ok()) RecordStatus(output.file->Sync(), output.name);
  output.contents.file = resources_.open_files.CreateHandle(output.name, std::move(output.file));
}

void PageFileWriter::RecordStatus(const absl::Status& status, std::string_view file_name) {
  if (!IsResourceShortage(status)) ExitOnDiskError(environment_, status, file_name);
  status_.Update(status);
}

absl::StatusOr<std::vector<PageFile>> PageFileWriter::Finish() {
  if (!outputs_.empty() && outputs_.back()->contents.record.image_count() == 0) {
    AppendIndex(*outputs_.back());
    WriteBlocks(*outputs_.back());
  }
  if (!status_.ok()) {
    RecordProbe("storage.page_write_refused");
    spdlog::warn("page files will be written again later: {}", GetMessage(status_));
    Discard();
    return status_;
  }
  std::vector<PageFile> files;
  for (const std::unique_ptr<Output>& output : std::exchange(outputs_, {})) {
    files.push_back(std::move(output->contents));
  }
  if (!files.empty()) ExitOnDiskError(environment_, environment_.GetDisk().SyncDirectory(), "the data directory");
  return files;
}

void PageFileWriter::Discard() {
  for (const std::unique_ptr<Output>& output : std::exchange(outputs_, {})) {
    const absl::Status status = RetryWhileDiskIsFull([&] { return environment_.GetDisk().RemoveFile(output->name); });
    if (!absl::IsNotFound(status)) ExitOnDiskError(environment_, status, output->name);
  }
}

}  // namespace hexad::storage
