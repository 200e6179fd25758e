#include "simulation/simulated_disk.h"

#include <algorithm>
#include <cstring>
#include <deque>
#include <utility>

#include "runtime/check.h"
#include "runtime/fiber.h"

namespace hexad::simulation {
namespace {

constexpr size_t kSectorBytes = 512;

// Calls visit(block_index, offset_in_block, offset_in_range, size) for each block that the range touches.
template <typename Visitor>
void VisitBlocks(uint64_t offset, uint64_t size, const Visitor& visit) {
  for (uint64_t visited = 0; visited < size;) {
    const size_t block_offset = (offset + visited) % kDiskBlockBytes;
    const size_t part_size = std::min<uint64_t>(kDiskBlockBytes - block_offset, size - visited);
    visit((offset + visited) / kDiskBlockBytes, block_offset, visited, part_size);
    visited += part_size;
  }
}

bool IsZero(const char* data, size_t size) { return data[0] == 0 && std::memcmp(data, data + 1, size - 1) == 0; }

}  // namespace

class SimulatedDisk::Inode {
 public:
  explicit Inode(const FileImage& image = {}) : cached_(image), durable_(image) {}

  [[nodiscard]] const FileImage& GetCachedImage() const { return cached_; }
  [[nodiscard]] const FileImage& GetDurableImage() const { return durable_; }
  [[nodiscard]] uint64_t GetChangeCount() const { return change_count_; }

  void Read(const ReadRequest& request) const {
    VisitBlocks(request.offset, request.buffer.size(), [&](uint64_t index, size_t offset, size_t done, size_t size) {
      std::memcpy(request.buffer.data() + done, GetBlock(cached_, index).data() + offset, size);
    });
  }

  [[nodiscard]] uint64_t CountUnallocatedBytes(const WriteRequest& request) const {
    uint64_t bytes = 0;
    VisitBlocks(request.offset, request.data.size(), [&](uint64_t index, size_t, size_t, size_t) {
      bytes += cached_.blocks.contains(index) ? 0 : kDiskBlockBytes;
    });
    return bytes;
  }

  void Write(const WriteRequest& request) {
    Change change{.offset = request.offset, .size = request.data.size()};
    VisitBlocks(change.offset, change.size, [&](uint64_t index, size_t offset, size_t done, size_t size) {
      change.blocks.push_back({index, PatchBlock(cached_, index, offset, request.data.data() + done, size)});
    });
    change.file_size = std::max(cached_.size, change.offset + change.size);
    AddChange(std::move(change));
  }

  // Deallocates the range, and sets the file's size.
  void Discard(uint64_t begin, uint64_t end, uint64_t file_size) {
    Change change{.file_size = file_size};
    for (auto entry = cached_.blocks.lower_bound(begin / kDiskBlockBytes);
         entry != cached_.blocks.end() && entry->first * kDiskBlockBytes < end; ++entry) {
      const uint64_t start = entry->first * kDiskBlockBytes;
      const uint64_t offset = std::max(begin, start) - start;
      const uint64_t size = std::min(end, start + kDiskBlockBytes) - start - offset;
      if (size == kDiskBlockBytes) {
        change.blocks.push_back({.index = entry->first, .is_hole = true});
      } else if (size > 0) {
        change.blocks.push_back({entry->first, PatchBlock(cached_, entry->first, offset, kZeroBlock.data(), size)});
      }
    }
    AddChange(std::move(change));
  }

  // Makes the first `change_count` changes durable.
  void Sync(uint64_t change_count, const SyncObserver& observer) {
    for (; change_count_ - unsynced_changes_.size() < change_count; unsynced_changes_.pop_front()) {
      const Change& change = unsynced_changes_.front();
      ApplyChange(change, durable_);
      if (observer && std::ranges::any_of(change.blocks, [](const auto& block) { return block.data != nullptr; })) {
        std::string data;
        VisitBlocks(change.offset, change.size, [&](uint64_t index, size_t offset, size_t, size_t size) {
          data.append(GetBlock(durable_, index).data() + offset, size);
        });
        observer(data);
      }
    }
  }

  void DropUnsyncedChanges(bool keeps_cache) {
    unsynced_changes_.clear();
    if (!keeps_cache) {
      cached_ = durable_;
    }
  }

  void LosePower(Random& random) {
    const double keep_probability = random.DrawChoice({0.0, 0.0, 0.5, 0.9, 1.0});
    const size_t unit_bytes = random.DrawChoice({kSectorBytes, kDiskBlockBytes});
    for (const Change& change : unsynced_changes_) {
      for (const BlockChange& block : change.blocks) {
        for (size_t offset = 0; offset < kDiskBlockBytes; offset += unit_bytes) {
          if (random.DrawBoolean(keep_probability)) {
            const char* data = (block.data ? *block.data : kZeroBlock).data() + offset;
            auto patched = PatchBlock(durable_, block.index, offset, data, unit_bytes);
            durable_.blocks[block.index] = std::move(patched);
          }
        }
      }
      if (random.DrawBoolean(keep_probability)) {
        durable_.size = change.file_size;
      }
    }
    cached_ = durable_;
    unsynced_changes_.clear();
    Discard(durable_.size, UINT64_MAX, durable_.size);
    Sync(change_count_, nullptr);
  }

  void CorruptByte(uint64_t offset) {
    const uint64_t index = offset / kDiskBlockBytes;
    for (FileImage* image : {&cached_, &durable_}) {
      if (offset < image->size) {
        const char inverted = static_cast<char>(~GetBlock(*image, index)[offset % kDiskBlockBytes]);
        auto patched = PatchBlock(*image, index, offset % kDiskBlockBytes, &inverted, 1);
        image->blocks[index] = std::move(patched);
      }
    }
  }

 private:
  struct BlockChange {
    uint64_t index;
    std::shared_ptr<const Block> data;
    bool is_hole = false;
  };
  struct Change {
    // The written range. Empty for a discard.
    uint64_t offset = 0;
    uint64_t size = 0;
    uint64_t file_size = 0;
    std::vector<BlockChange> blocks;
  };

  static constexpr Block kZeroBlock{};

  static const Block& GetBlock(const FileImage& image, uint64_t index) {
    const auto entry = image.blocks.find(index);
    return entry != image.blocks.end() && entry->second ? *entry->second : kZeroBlock;
  }

  // Returns a copy of the block with `size` bytes at `offset` replaced.
  static std::shared_ptr<const Block> PatchBlock(const FileImage& image, uint64_t index, size_t offset,
                                                 const char* data, size_t size) {
    if (size == kDiskBlockBytes && IsZero(data, size)) {
      return nullptr;
    }
    auto block = size == kDiskBlockBytes ? std::make_shared_for_overwrite<Block>()
                                         : std::make_shared<Block>(GetBlock(image, index));
    std::memcpy(block->data() + offset, data, size);
    return block;
  }

  static void ApplyChange(const Change& change, FileImage& image) {
    for (const BlockChange& block : change.blocks) {
      if (block.is_hole) {
        image.blocks.erase(block.index);
      } else {
        image.blocks[block.index] = block.data;
      }
    }
    image.size = change.file_size;
  }

  void AddChange(Change change) {
    ApplyChange(change, cached_);
    unsynced_changes_.push_back(std::move(change));
    ++change_count_;
  }

  FileImage cached_;
  FileImage durable_;
  std::deque<Change> unsynced_changes_;
  uint64_t change_count_ = 0;
};

class SimulatedDisk::OpenedFile : public File {
 public:
  OpenedFile(SimulatedDisk& disk, std::string name, std::shared_ptr<Inode> inode, FileMode mode)
      : disk_(disk), name_(std::move(name)), inode_(std::move(inode)), mode_(mode), token_(disk.handle_token_) {
    disk.peak_open_file_count_ = std::max<size_t>(disk.peak_open_file_count_, token_.use_count() - 1);
  }

  absl::Status Read(std::span<const ReadRequest> requests) override {
    return RunRequests(requests, [&](const ReadRequest& request) {
      HEXAD_RETURN_IF_ERROR(CheckAlignment(request.offset, request.buffer));
      HEXAD_RETURN_IF_ERROR(disk_.InjectIoError(name_, request.offset, /*is_read=*/true));
      inode_->Read(request);
      return absl::OkStatus();
    });
  }

  absl::Status Write(std::span<const WriteRequest> requests) override {
    return RunRequests(requests, [&](const WriteRequest& request) {
      HEXAD_RETURN_IF_ERROR(CheckAlignment(request.offset, request.data));
      HEXAD_RETURN_IF_ERROR(disk_.InjectIoError(name_, request.offset, /*is_read=*/false));
      HEXAD_RETURN_IF_ERROR(disk_.CheckCopyOnWriteSpace("write"));
      const uint64_t new_bytes = inode_->CountUnallocatedBytes(request);
      if (new_bytes > 0 && disk_.GetUsedBytes() + new_bytes > disk_.options_.capacity_bytes) {
        return disk_.RefuseForLackOfSpace("write");
      }
      inode_->Write(request);
      return absl::OkStatus();
    });
  }

  absl::Status Sync() override {
    // Changes made while the sync is in progress are not covered.
    const uint64_t change_count = inode_->GetChangeCount();
    disk_.BeginOperation();
    disk_.WaitForDevice(disk_.options_.sync_latency);
    if (std::exchange(disk_.next_sync_fails_, false)) {
      inode_->DropUnsyncedChanges(/*keeps_cache=*/mode_ == FileMode::kBuffered ||
                                  disk_.scheduler_.GetRandom().DrawBoolean());
      return absl::DataLossError("fdatasync: Input/output error");
    }
    inode_->Sync(change_count, disk_.sync_observer_);
    return absl::OkStatus();
  }

  absl::Status WriteDurably(const WriteRequest& request) override {
    HEXAD_RETURN_IF_ERROR(Write({&request, 1}));
    return Sync();
  }

  absl::Status PunchHole(uint64_t offset, uint64_t size) override {
    WaitForAccess();
    inode_->Discard(offset, offset + size, inode_->GetCachedImage().size);
    return absl::OkStatus();
  }

  // Reserves nothing, like a file system without fallocate, so a later write can still find the disk full.
  absl::Status Allocate(uint64_t size) override {
    WaitForAccess();
    inode_->Discard(0, 0, std::max(size, inode_->GetCachedImage().size));
    return absl::OkStatus();
  }

  absl::Status Resize(uint64_t size) override {
    WaitForAccess();
    inode_->Discard(size, UINT64_MAX, size);
    return absl::OkStatus();
  }

  absl::StatusOr<uint64_t> GetSize() override {
    WaitForAccess();
    return inode_->GetCachedImage().size;
  }

 private:
  void WaitForAccess() {
    disk_.BeginOperation();
    disk_.WaitForDevice(disk_.options_.access_latency);
  }

  // The requests take effect in a rotated order, and sometimes at different times, as parallel requests do.
  template <typename Request, typename Function>
  absl::Status RunRequests(std::span<const Request> requests, const Function& run) {
    WaitForAccess();
    Random& random = disk_.scheduler_.GetRandom();
    const size_t first_index = random.DrawIndex(requests.size());
    const size_t delayed_count = random.DrawIndex(4 * requests.size());
    for (size_t count = 0; count < requests.size(); ++count) {
      HEXAD_RETURN_IF_ERROR(run(requests[(first_index + count) % requests.size()]));
      if (count == delayed_count) {
        disk_.WaitForDevice(disk_.options_.access_latency);
      }
    }
    return absl::OkStatus();
  }

  [[nodiscard]] absl::Status CheckAlignment(uint64_t offset, std::span<const char> buffer) const {
    const uint64_t bits = offset | buffer.size() | reinterpret_cast<uintptr_t>(buffer.data());
    if (mode_ != FileMode::kBuffered && bits % kDiskBlockBytes != 0) {
      return MakeError(absl::StatusCode::kInvalidArgument, "direct I/O of {} bytes at offset {} is not aligned",
                       buffer.size(), offset);
    }
    return absl::OkStatus();
  }

  SimulatedDisk& disk_;
  std::string name_;
  std::shared_ptr<Inode> inode_;
  FileMode mode_;
  std::shared_ptr<bool> token_;
};

void SimulatedDisk::BeginOperation() {
  ++operation_count_;
  if (operation_observer_) {
    operation_observer_();
  }
}

absl::Status SimulatedDisk::InjectIoError(const std::string& name, uint64_t offset, bool is_read) {
  if (!name.starts_with(io_errors_.name_prefix) || offset >= io_errors_.end_offset) {
    return absl::OkStatus();
  }
  const double probability = is_read ? io_errors_.read_probability : io_errors_.write_probability;
  if (is_read && io_errors_.next_read_count > 0) {
    --io_errors_.next_read_count;
  } else if (probability == 0 || !scheduler_.GetRandom().DrawBoolean(probability)) {
    return absl::OkStatus();
  }
  ++io_error_count_;
  return MakeError(absl::StatusCode::kInternal, "cannot {} {}: Input/output error", is_read ? "read" : "write", name);
}

absl::Status SimulatedDisk::CheckCopyOnWriteSpace(std::string_view operation) {
  if (!options_.is_copy_on_write || GetUsedBytes() < options_.capacity_bytes) return absl::OkStatus();
  return RefuseForLackOfSpace(operation);
}

absl::Status SimulatedDisk::RefuseForLackOfSpace(std::string_view operation) {
  min_available_bytes_ = 0;
  return MakeError(absl::StatusCode::kResourceExhausted, "{}: No space left on device", operation);
}

void SimulatedDisk::WaitForDevice(const LatencyModel& latency) {
  Sleep(latency.DrawLatency(scheduler_.GetRandom()));
  while (scheduler_.GetTime() < stall_end_time_) {
    Sleep(stall_end_time_ - scheduler_.GetTime() + latency.DrawLatency(scheduler_.GetRandom()));
  }
}

absl::StatusOr<std::unique_ptr<File>> SimulatedDisk::OpenFile(const std::string& name, FileMode mode) {
  BeginOperation();
  WaitForDevice(options_.access_latency);
  if (!directory_.contains(name)) {
    if (mode == FileMode::kDirectExisting) {
      return MakeError(absl::StatusCode::kNotFound, "cannot open {}: No such file or directory", name);
    }
    HEXAD_RETURN_IF_ERROR(CheckCopyOnWriteSpace("create"));
    directory_[name] = std::make_shared<Inode>();
    RecordDirectoryChange();
  }
  return std::make_unique<OpenedFile>(*this, name, directory_[name], mode);
}

absl::Status SimulatedDisk::RenameFile(const std::string& old_name, const std::string& new_name) {
  BeginOperation();
  WaitForDevice(options_.access_latency);
  HEXAD_RETURN_IF_ERROR(CheckCopyOnWriteSpace("rename"));
  auto entry = directory_.extract(old_name);
  if (!entry) {
    return MakeError(absl::StatusCode::kNotFound, "rename {}: No such file or directory", old_name);
  }
  directory_[new_name] = std::move(entry.mapped());
  RecordDirectoryChange();
  return absl::OkStatus();
}

absl::Status SimulatedDisk::RemoveFile(const std::string& name) {
  BeginOperation();
  WaitForDevice(options_.access_latency);
  HEXAD_RETURN_IF_ERROR(CheckCopyOnWriteSpace("remove"));
  if (directory_.erase(name) == 0) {
    return MakeError(absl::StatusCode::kNotFound, "remove {}: No such file or directory", name);
  }
  RecordDirectoryChange();
  return absl::OkStatus();
}

absl::StatusOr<std::vector<std::string>> SimulatedDisk::ListFiles() {
  BeginOperation();
  WaitForDevice(options_.access_latency);
  std::vector<std::string> names;
  names.reserve(directory_.size());
  for (const auto& [name, inode] : directory_) {
    names.push_back(name);
  }
  return names;
}

absl::Status SimulatedDisk::SyncDirectory() {
  const uint64_t version = directory_version_;
  BeginOperation();
  WaitForDevice(options_.sync_latency);
  if (const auto entry = unsynced_directories_.find(version); entry != unsynced_directories_.end()) {
    durable_directory_ = std::move(entry->second);
    unsynced_directories_.erase(unsynced_directories_.begin(), std::next(entry));
  }
  return absl::OkStatus();
}

absl::StatusOr<DiskSpace> SimulatedDisk::GetSpace() {
  // Like statvfs, this is answered from memory, so it succeeds while the device is stalled.
  Sleep(options_.access_latency.DrawLatency(scheduler_.GetRandom()));
  const uint64_t capacity = options_.capacity_bytes;
  const uint64_t available_bytes = capacity - std::min(capacity, GetUsedBytes());
  min_available_bytes_ = std::min(min_available_bytes_, available_bytes);
  return DiskSpace{capacity, available_bytes};
}

uint64_t SimulatedDisk::GetUsedBytes() const {
  uint64_t bytes = options_.foreign_bytes;
  for (const auto& [name, inode] : directory_) {
    bytes += inode->GetCachedImage().blocks.size() * kDiskBlockBytes;
  }
  return bytes;
}

std::map<std::string, uint64_t> SimulatedDisk::GetFileSizes() const {
  std::map<std::string, uint64_t> sizes;
  for (const auto& [name, inode] : directory_) {
    sizes[name] = inode->GetCachedImage().size;
  }
  return sizes;
}

void SimulatedDisk::Stall(Duration duration) {
  stall_end_time_ = std::max(stall_end_time_, scheduler_.GetTime() + duration);
}

void SimulatedDisk::LoseFile(const std::string& name) {
  directory_.erase(name);
  durable_directory_.erase(name);
  for (auto& [version, directory] : unsynced_directories_) {
    directory.erase(name);
  }
}

void SimulatedDisk::ReplaceContents(const std::string& name, const FileImage& image) {
  const auto inode = std::make_shared<Inode>(image);
  const auto replace_inode = [&](Directory& directory) {
    if (const auto entry = directory.find(name); entry != directory.end()) entry->second = inode;
  };
  replace_inode(directory_);
  replace_inode(durable_directory_);
  for (auto& [version, directory] : unsynced_directories_) {
    replace_inode(directory);
  }
}

void SimulatedDisk::CorruptByte(const std::string& name, uint64_t offset) { directory_.at(name)->CorruptByte(offset); }

std::string SimulatedDisk::CorruptRandomBlock() {
  std::map<std::string, std::vector<uint64_t>> written_blocks;
  for (const auto& [name, inode] : directory_) {
    for (const auto& [index, block] : inode->GetCachedImage().blocks) {
      if (block) {
        written_blocks[name].push_back(index);
      }
    }
  }
  if (written_blocks.empty()) {
    return "";
  }
  Random& random = scheduler_.GetRandom();
  const auto& [name, indexes] = random.DrawElement(written_blocks);
  const uint64_t start = random.DrawElement(indexes) * kDiskBlockBytes;
  // Headers and short records are at the start of a block.
  const uint64_t range = random.DrawChoice<uint64_t>({64, kDiskBlockBytes});
  CorruptByte(name, start + random.DrawIndex(std::min(range, directory_[name]->GetCachedImage().size - start)));
  return name;
}

void SimulatedDisk::LosePower() {
  Random& random = scheduler_.GetRandom();
  if (!unsynced_directories_.empty() && random.DrawBoolean()) {
    durable_directory_ = random.DrawElement(unsynced_directories_).second;
  }
  unsynced_directories_.clear();
  directory_ = durable_directory_;
  for (const auto& [name, inode] : directory_) {
    inode->LosePower(random);
  }
}

SimulatedDisk::Snapshot SimulatedDisk::TakeSnapshot() const {
  Snapshot snapshot;
  for (const auto& [name, inode] : durable_directory_) {
    snapshot[name] = inode->GetDurableImage();
  }
  return snapshot;
}

void SimulatedDisk::RestoreSnapshot(const Snapshot& snapshot) {
  unsynced_directories_.clear();
  directory_.clear();
  for (const auto& [name, image] : snapshot) {
    directory_[name] = std::make_shared<Inode>(image);
  }
  durable_directory_ = directory_;
}

}  // namespace hexad::simulation
