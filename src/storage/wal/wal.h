#pragma once

#include <deque>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/functional/function_ref.h"
#include "runtime/synchronization.h"
#include "storage/file_remover.h"
#include "storage/storage_options.h"
#include "storage/wal/wal_format.h"

namespace hexad::storage {

struct WalExtent {
  WalPosition position;
  size_t size;
};

// Holds no intact group.
struct WalGap {
  bool operator==(const WalGap&) const = default;

  WalPosition begin;
  WalPosition end;
};

// The part of the WAL whose damage a start tolerates.
struct UnneededWal {
  // The end of the unneeded part that begins at `position`, or `position` if that is needed.
  [[nodiscard]] WalPosition FindEnd(WalPosition position) const;

  WalPosition first_needed_position = 0;
  // In order.
  std::vector<WalGap> gaps;
};

// The node's write-ahead log, with group commit. It belongs to the main loop.
//
// One write is in flight at a time, so only the last group can be torn. Files are recycled, or zero-filled ahead
// of need, so that a commit changes no extent map. A WAL whose large groups outgrow `wal_fill_bytes_per_second` uses
// blocks that are only allocated: the map then costs less than writing every byte twice. A write
// that finds the disk full is repeated until it succeeds. Any other failed write or sync ends the process.
class Wal {
 public:
  Wal(Environment& environment, const StorageOptions& options, uint64_t incarnation, FileRemover& file_remover);

  // Creates an empty WAL in a directory that has none. Suspends.
  static void Create(Environment& environment, const StorageOptions& options);

  // Replays every entry from `first_file` on, and changes no file. Returns DataLoss if a file is missing, an intact
  // group follows a damaged one or the WAL ends below `known_position`, and FailedPrecondition for an intact group of
  // an unknown version. An I/O error is neither. Groups within `unneeded` may be damaged, and are then skipped.
  // Suspends.
  absl::Status Replay(WalFileNumber first_file, WalPosition known_position,
                      absl::FunctionRef<absl::Status(const WalEntry&)> replay_entry, const UnneededWal& unneeded = {});
  // True after Replay if a damaged group follows the last intact one. It is a torn write, or an acknowledged group.
  [[nodiscard]] bool HasDamagedTail() const { return last_damaged_position_ >= durable_position_; }
  // Makes the replayed entries durable. From here on a damaged tail may be deleted or overwritten. Suspends.
  void FinishRecovery();
  // What Replay has skipped, in order.
  [[nodiscard]] const std::vector<WalGap>& GetSkippedGaps() const { return skipped_gaps_; }
  // Starts writing, after FinishRecovery. `on_durable` runs whenever the durable position advances.
  void Start(std::function<void()> on_durable);
  // Suspends until the write in flight has finished, or found the disk full. The durable position never advances again.
  void Stop();

  // Returns the position of the payload. Does not suspend.
  WalPosition Append(WalEntryType type, std::string_view payload);
  // The end of the last entry.
  [[nodiscard]] WalPosition GetAppendPosition() const;
  [[nodiscard]] WalPosition GetDurablePosition() const { return durable_position_; }
  // True if the current file has grown so far for lack of a next one that no more chunks may be appended.
  [[nodiscard]] bool IsFull() const;
  // DeadlineExceeded while a read or write has been in flight for over `disk_stall_timeout`. Requests that are answered
  // from memory check this, or a node that can neither acknowledge nor supply a chunk would pass for healthy.
  [[nodiscard]] absl::Status CheckProgress() const;
  // These suspend if they must. The first returns false if `deadline` passes.
  bool WaitUntilDurable(WalPosition position, TimePoint deadline = kNoDeadline);
  void WaitForBufferSpace();

  // Reads payloads, durable or not. The caller verifies them, as their file may be recycled meanwhile. Suspends
  // unless all are still buffered.
  std::vector<std::string> Read(std::span<const WalExtent> extents);

  // Fails only if the disk can read neither the first block of the WAL nor the last. Suspends.
  absl::Status CheckReadable();
  // Verifies about `max_bytes` of the durable groups from `position` on, as a new process would read them, and advances
  // `position`, which is the start of a file or a result of this. After an error it skips the rest of the file, and
  // unless IsResourceShortage holds, that file is damaged. Suspends.
  absl::Status CheckGroups(WalPosition& position, size_t max_bytes);
  // Above every file that is known to be damaged. The WAL leaves such a file with its next group, and deletes it as
  // soon as it is not needed.
  [[nodiscard]] WalFileNumber GetFirstIntactFile() const { return first_intact_file_; }
  // True if the current file is damaged, and the next group would start a new one.
  [[nodiscard]] bool CanLeaveDamagedFile() const { return next_file_ && files_.rbegin()->first < first_intact_file_; }

  // While `max_bytes` is set, at most that much is kept for peers, files are no larger, and none is kept for recycling.
  void SetSpareSpaceLimit(std::optional<uint64_t> max_bytes);
  // New files are at most `max_bytes` long, or `min_wal_file_bytes` if that is more.
  void SetFileSizeLimit(uint64_t max_bytes) { file_size_limit_ = max_bytes; }
  // Recycles the files below `first_needed_file`, except those kept for `retained_wal_bytes`.
  void ReleaseFiles(WalFileNumber first_needed_file);
  [[nodiscard]] WalFileNumber GetFirstFile() const { return files_.begin()->first; }
  // The oldest file from which the WAL is at most `bytes` long, or the newest file.
  [[nodiscard]] WalFileNumber FindFileWithin(uint64_t bytes) const;
  // The size of the files from `first_file` on.
  [[nodiscard]] uint64_t GetFileBytes(WalFileNumber first_file = 0) const;
  // What SetSpareSpaceLimit(max_spare_bytes) and ReleaseFiles(first_needed_file) would free.
  [[nodiscard]] uint64_t ComputeReclaimableBytes(WalFileNumber first_needed_file, uint64_t max_spare_bytes) const;
  [[nodiscard]] uint64_t GetSyncCount() const { return sync_count_; }
  // A moving average.
  [[nodiscard]] Duration GetWriteLatency() const { return write_latency_; }

 private:
  struct WalFile {
    WalFileNumber number;
    std::shared_ptr<File> file;
    uint64_t size;
    // The end of its last durable group.
    uint64_t end_offset = 0;
    // Empty for a file that an earlier process released.
    WalBlockChecksums block_checksums;
  };

  // Calls `wait_for_fill_budget` with the size of each write of zeros, and stops writing them once it returns false.
  // Returns only errors for which IsResourceShortage holds.
  static absl::StatusOr<WalFile> CreateFile(Environment& environment, const StorageOptions& options,
                                            WalFileNumber number, uint64_t size,
                                            absl::FunctionRef<bool(uint64_t)> wait_for_fill_budget);
  absl::Status ReplayFile(WalFile& file, const UnneededWal& unneeded,
                          absl::FunctionRef<absl::Status(const WalEntry&)> replay_entry);
  // Returns the size of the intact groups that it has read from `position` on, which is at least one group.
  absl::StatusOr<uint64_t> VerifyGroups(WalPosition position, uint64_t end_offset, size_t max_bytes);
  void OpenGroup();
  void WriteGroups();
  void PrepareFiles();
  // Removes one released file that is not kept for recycling. Returns false if there is none.
  bool RemoveUnusedFile();
  [[nodiscard]] bool IsRecyclable(const WalFile& file) const;
  absl::Status WriteGroup(File& file, const WalGroupBuilder& group);
  // Returns nothing if the disk is full.
  std::optional<WalFile> PrepareNextFile();
  // Marks a renamed file as recycled. Suspends.
  void InitializeRecycledFile(WalFile& file);
  bool WaitForFillBudget(uint64_t bytes);
  void AddFillCredit(uint64_t group_bytes);

  Environment& environment_;
  const StorageOptions& options_;
  const uint64_t incarnation_;
  FileRemover& file_remover_;
  std::function<void()> on_durable_;

  std::map<WalFileNumber, WalFile> files_;
  std::optional<WalFile> next_file_;
  bool is_file_nearly_full_ = false;
  bool was_next_file_refused_ = false;
  WalFileNumber first_intact_file_ = 0;
  std::vector<WalGap> skipped_gaps_;
  // The end of the intact groups in the last file in which Replay found a damaged group after them, or 0.
  WalPosition last_damaged_position_ = 0;
  // Between Replay and FinishRecovery.
  AlignedBuffer last_replayed_group_;
  std::deque<WalFile> released_files_;
  std::optional<uint64_t> spare_space_limit_;
  uint64_t file_size_limit_ = UINT64_MAX;
  Event file_work_event_;
  // Zeros that may be written beyond `wal_fill_bytes_per_second`.
  uint64_t fill_credit_bytes_ = 0;
  uint64_t uncredited_group_bytes_ = 0;

  // The groups that are not yet durable. The first may be in flight; only the last takes entries.
  std::deque<WalGroupBuilder> groups_;
  AlignedBuffer spare_buffer_;
  size_t last_group_bytes_ = 0;
  Event group_event_;
  WalPosition durable_position_ = 0;
  ConditionVariable durable_condition_;
  bool is_stopped_ = false;
  bool is_write_abandoned_ = false;
  uint64_t sync_count_ = 0;
  Duration write_latency_{};
  // Of the reads and the write that are in flight, oldest first.
  std::list<TimePoint> request_start_times_;
};

}  // namespace hexad::storage
