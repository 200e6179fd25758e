// The one format of the archived log and of snapshots: entries in the order of segment, page and LSN, in blocks, in
// parts of bounded size. A restore and a merge therefore stream any number of runs in bounded memory.
//
//   block   decompressed size or 0, entries, LZ4-compressed or not
//   entry   segment - the previous one's, page - the previous one's in that segment, zigzag difference of the LSNs,
//           size of the value, value
//
// Numbers are varints. The value of a record is its page version (2 bytes) and its operations. That of a snapshot's
// entry is a page image (storage/pages/page_image.h).
#pragma once

#include <deque>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "backup/format/sealed_object.h"
#include "protocol/page.h"
#include "runtime/synchronization.h"

namespace hexad::backup {

// A log run has an entry here for each pb::LogPoint, whose value is the time (8 bytes).
inline constexpr PageId kPointPage{UINT32_MAX, 0};

struct RunEntry {
  PageId page;
  Lsn lsn;
  std::string_view value;

  [[nodiscard]] std::pair<PageId, Lsn> GetKey() const { return {page, lsn}; }
};

// Replaces `entries`, which refer to `block` or to `buffer`. Safe on arbitrary input.
absl::Status DecodeBlock(std::string_view block, std::string& buffer, std::vector<RunEntry>& entries);

struct RunFormat {
  size_t block_bytes = size_t{64} << 10;
  size_t part_bytes = size_t{8} << 20;
  // Page images are compressed already.
  bool should_compress = true;
};

// It belongs to one fiber, and uploads several parts at a time. The destructor suspends until they have ended.
class RunWriter {
 public:
  // `run` has its `log_number` and `id`.
  RunWriter(ArchiveStore store, pb::SortedRun run, const RunFormat& format);
  ~RunWriter();

  // Keys must ascend. Suspends at the end of a block.
  absl::Status AddEntry(const RunEntry& entry);
  // Requires an entry. A run of one part is not uploaded if there is a `log_object`, but becomes its blocks. Suspends.
  absl::StatusOr<pb::SortedRun> Finish(ObjectContents* log_object = nullptr);

 private:
  void FinishBlock();
  void StartUpload();
  void WaitForUploads(size_t max_count);

  const ArchiveStore store_;
  const RunFormat format_;
  pb::SortedRun run_;
  ObjectContents part_;
  size_t part_bytes_ = 0;
  std::string block_;
  // The base of the next entry's differences.
  RunEntry previous_;
  std::optional<std::pair<PageId, Lsn>> last_key_;
  size_t upload_count_ = 0;
  ConditionVariable upload_finished_;
  absl::Status status_;
};

// Reads a run's entries in order: all of them, or one segment's. It belongs to one loop. Not movable once it has read.
class RunCursor {
 public:
  RunCursor(ArchiveStore store, pb::SortedRun run, std::optional<SegmentId> segment, size_t read_bytes);

  // Moves to the first or the next entry. Suspends at the end of a block.
  absl::Status Advance();
  // Null at the end. Valid until the next Advance.
  [[nodiscard]] const RunEntry* GetEntry() const { return index_ < entries_.size() ? &entries_[index_] : nullptr; }

 private:
  // The range of the parts or blocks that may hold entries of `segment_`.
  [[nodiscard]] std::pair<size_t, size_t> FindRange(const google::protobuf::RepeatedField<uint32_t>& first_segments,
                                                    size_t count) const;
  // Leaves `blocks_` empty at the end.
  absl::Status FetchBlocks();

  ArchiveStore store_;
  pb::SortedRun run_;
  std::optional<SegmentId> segment_;
  size_t read_bytes_;
  // What remains to be fetched.
  std::pair<size_t, size_t> part_range_;
  std::pair<size_t, size_t> block_range_;
  std::optional<SealedObject> part_;
  // The first is the current one.
  std::deque<std::string> blocks_;
  std::string buffer_;
  std::vector<RunEntry> entries_;
  size_t index_ = 0;
};

// The entries of several runs, in order. Its methods are those of RunCursor.
class RunMerger {
 public:
  RunMerger(const ArchiveStore& store, std::span<const pb::SortedRun> runs, std::optional<SegmentId> segment);

  absl::Status Advance();
  [[nodiscard]] const RunEntry* GetEntry() const { return heap_.empty() ? nullptr : heap_.front()->GetEntry(); }

 private:
  std::deque<RunCursor> cursors_;
  // Those that have an entry.
  std::vector<RunCursor*> heap_;
  bool is_started_ = false;
};

}  // namespace hexad::backup
