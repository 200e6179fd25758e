#include "backup/format/sorted_run.h"

#include <lz4.h>

#include <algorithm>

#include "backup/format/object_names.h"
#include "protocol/encoding.h"
#include "runtime/check.h"
#include "runtime/fiber.h"

namespace hexad::backup {
namespace {

constexpr size_t kMaxBlockBytes = size_t{4} << 20;
constexpr size_t kMaxConcurrentUploadCount = 4;
constexpr size_t kMaxConcurrentOpenCount = 16;
// A merger divides the first among its runs, and reads at most the second at a time.
constexpr size_t kMergerBufferBytes = size_t{64} << 20;
constexpr size_t kMaxReadBytes = size_t{8} << 20;

uint64_t EncodeZigzag(uint64_t difference) { return difference << 1 ^ -(difference >> 63); }
uint64_t DecodeZigzag(uint64_t number) { return number >> 1 ^ -(number & 1); }

absl::Status MakeMalformedError() { return absl::DataLossError("a block of the backup is malformed"); }

bool HasLaterEntry(const RunCursor* left, const RunCursor* right) {
  return left->GetEntry()->GetKey() > right->GetEntry()->GetKey();
}

}  // namespace

absl::Status DecodeBlock(std::string_view block, std::string& buffer, std::vector<RunEntry>& entries) {
  entries.clear();
  uint64_t decompressed_bytes = 0;
  if (!ConsumeVarint(block, decompressed_bytes) || std::max(decompressed_bytes, block.size()) > kMaxBlockBytes) {
    return MakeMalformedError();
  }
  if (decompressed_bytes != 0) {
    buffer.resize(decompressed_bytes);
    const int expected_bytes = static_cast<int>(decompressed_bytes);
    if (LZ4_decompress_safe(block.data(), buffer.data(), static_cast<int>(block.size()), expected_bytes) !=
        expected_bytes) {
      return MakeMalformedError();
    }
    block = buffer;
  }
  for (RunEntry entry; !block.empty(); entries.push_back(entry)) {
    uint64_t segment_distance = 0;
    uint64_t page_distance = 0;
    uint64_t lsn_difference = 0;
    uint64_t value_bytes = 0;
    if (!ConsumeVarint(block, segment_distance) || !ConsumeVarint(block, page_distance) ||
        !ConsumeVarint(block, lsn_difference) || !ConsumeVarint(block, value_bytes) ||
        !ConsumeBytes(block, value_bytes, entry.value)) {
      return MakeMalformedError();
    }
    if (segment_distance != 0) entry.page.index = 0;
    entry.page.segment += segment_distance;
    entry.page.index += page_distance;
    entry.lsn = entry.lsn + DecodeZigzag(lsn_difference);
    if (!entries.empty() && entry.GetKey() <= entries.back().GetKey()) return MakeMalformedError();
  }
  return absl::OkStatus();
}

RunWriter::RunWriter(ArchiveStore store, pb::SortedRun run, const RunFormat& format)
    : store_(std::move(store)), format_(format), run_(std::move(run)) {}

RunWriter::~RunWriter() { WaitForUploads(0); }

absl::Status RunWriter::AddEntry(const RunEntry& entry) {
  if (std::exchange(last_key_, entry.GetKey()) >= entry.GetKey()) {
    return MakeError(absl::StatusCode::kDataLoss, "LSN {} of page {} of segment {} is repeated or out of order",
                     entry.lsn, entry.page.index, entry.page.segment);
  }
  if (block_.size() >= format_.block_bytes) {
    FinishBlock();
    if (part_bytes_ >= format_.part_bytes) StartUpload();
    Yield();
  }
  if (block_.empty()) part_.header.add_block_first_segments(entry.page.segment);
  if (entry.page.segment != previous_.page.segment) previous_.page.index = 0;
  char header[4 * kMaxVarintBytes];
  char* end = WriteVarint(entry.page.segment - previous_.page.segment, header);
  end = WriteVarint(entry.page.index - previous_.page.index, end);
  end = WriteVarint(EncodeZigzag(entry.lsn.GetValue() - previous_.lsn.GetValue()), end);
  end = WriteVarint(entry.value.size(), end);
  block_.append(header, static_cast<size_t>(end - header)).append(entry.value);
  previous_ = {entry.page, entry.lsn};
  return status_;
}

void RunWriter::FinishBlock() {
  HEXAD_CHECK(!block_.empty() && block_.size() < kMaxBlockBytes);
  std::string& block = part_.blocks.emplace_back();
  AppendVarint(block_.size(), block);
  const size_t header_bytes = block.size();
  const int size = static_cast<int>(block_.size());
  int compressed_bytes = 0;
  if (format_.should_compress) {
    block.resize(header_bytes + size);
    // Returns 0 unless the result is smaller.
    compressed_bytes = LZ4_compress_default(block_.data(), &block[header_bytes], size, size - 1);
  }
  block.resize(header_bytes + compressed_bytes);
  if (compressed_bytes == 0) block.assign(1, '\0').append(block_);
  block.shrink_to_fit();
  part_bytes_ += block.size();
  run_.set_size_bytes(run_.size_bytes() + block.size());
  block_.clear();
  previous_ = {};
}

void RunWriter::StartUpload() {
  WaitForUploads(kMaxConcurrentUploadCount - 1);
  ++upload_count_;
  part_.header.set_id(run_.id());
  run_.add_part_first_segments(part_.header.block_first_segments(0));
  run_.set_part_count(run_.part_count() + 1);
  part_bytes_ = 0;
  Spawn([this, name = FormatObjectName(run_, run_.part_count() - 1), part = std::exchange(part_, {})]() mutable {
    // The name is unique, so only an attempt of this call can have created it.
    if (const absl::Status status = store_.WriteObject(name, std::move(part)); !absl::IsAlreadyExists(status)) {
      status_.Update(status);
    }
    --upload_count_;
    upload_finished_.NotifyAll();
  });
}

void RunWriter::WaitForUploads(size_t max_count) {
  while (upload_count_ > max_count) upload_finished_.Wait();
}

absl::StatusOr<pb::SortedRun> RunWriter::Finish(ObjectContents* log_object) {
  FinishBlock();
  if (log_object != nullptr && run_.part_count() == 0) {
    *log_object->header.mutable_block_first_segments() = part_.header.block_first_segments();
    log_object->blocks = std::move(part_.blocks);
    return run_;
  }
  StartUpload();
  WaitForUploads(0);
  HEXAD_RETURN_IF_ERROR(status_);
  return run_;
}

RunCursor::RunCursor(ArchiveStore store, pb::SortedRun run, std::optional<SegmentId> segment, size_t read_bytes)
    : store_(std::move(store)),
      run_(std::move(run)),
      segment_(segment),
      read_bytes_(read_bytes),
      part_range_(FindRange(run_.part_first_segments(), CountObjects(run_))) {}

std::pair<size_t, size_t> RunCursor::FindRange(const google::protobuf::RepeatedField<uint32_t>& first_segments,
                                               size_t count) const {
  if (!segment_ || first_segments.empty()) return {0, count};
  const auto [begin, end] = std::equal_range(first_segments.begin(), first_segments.end(), *segment_);
  return {std::max<ptrdiff_t>(begin - first_segments.begin(), 1) - 1, end - first_segments.begin()};
}

absl::Status RunCursor::FetchBlocks() {
  while (block_range_.first >= block_range_.second) {
    if (part_ && !segment_) HEXAD_RETURN_IF_ERROR(part_->CheckEnd());
    part_.reset();
    if (part_range_.first >= part_range_.second) return absl::OkStatus();
    const std::string name = FormatObjectName(run_, part_range_.first++);
    HEXAD_ASSIGN_OR_RETURN(part_, store_.OpenObject(name));
    const pb::ObjectHeader& header = part_->GetHeader();
    if (header.id() != run_.id()) {
      return MakeError(absl::StatusCode::kDataLoss, "the backup object {}{} belongs to another history of the volume",
                       store_.GetDirectory(), name);
    }
    block_range_ = FindRange(header.block_first_segments(), header.block_sizes_size());
  }
  const size_t first_index = block_range_.first;
  for (size_t size = 0; size < read_bytes_ && block_range_.first < block_range_.second;) {
    size += part_->GetHeader().block_sizes(block_range_.first++);
  }
  HEXAD_ASSIGN_OR_RETURN(std::vector<std::string> blocks, part_->ReadBlocks(first_index, block_range_.first));
  std::ranges::move(blocks, std::back_inserter(blocks_));
  return absl::OkStatus();
}

absl::Status RunCursor::Advance() {
  for (++index_; index_ >= entries_.size(); index_ = 0) {
    entries_.clear();
    if (!blocks_.empty()) blocks_.pop_front();
    if (blocks_.empty()) HEXAD_RETURN_IF_ERROR(FetchBlocks());
    if (blocks_.empty()) break;
    HEXAD_RETURN_IF_ERROR(DecodeBlock(blocks_.front(), buffer_, entries_));
    if (segment_) std::erase_if(entries_, [this](const RunEntry& entry) { return entry.page.segment != *segment_; });
    Yield();
  }
  return absl::OkStatus();
}

RunMerger::RunMerger(const ArchiveStore& store, std::span<const pb::SortedRun> runs, std::optional<SegmentId> segment) {
  for (const pb::SortedRun& run : runs) {
    cursors_.emplace_back(store, run, segment, std::clamp<size_t>(kMergerBufferBytes / runs.size(), 1, kMaxReadBytes));
  }
}

absl::Status RunMerger::Advance() {
  if (!std::exchange(is_started_, true)) {
    absl::Status status;
    RunConcurrently(cursors_.size(), kMaxConcurrentOpenCount, [&](size_t index) {
      if (status.ok()) status.Update(cursors_[index].Advance());
    });
    HEXAD_RETURN_IF_ERROR(status);
    for (RunCursor& cursor : cursors_) {
      if (cursor.GetEntry() != nullptr) heap_.push_back(&cursor);
    }
    std::ranges::make_heap(heap_, HasLaterEntry);
  } else if (!heap_.empty()) {
    std::ranges::pop_heap(heap_, HasLaterEntry);
    HEXAD_RETURN_IF_ERROR(heap_.back()->Advance());
    if (heap_.back()->GetEntry() == nullptr) {
      heap_.pop_back();
    } else {
      std::ranges::push_heap(heap_, HasLaterEntry);
    }
  }
  return absl::OkStatus();
}

}  // namespace hexad::backup
