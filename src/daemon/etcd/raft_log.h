// The write-ahead log of an etcd member. etcd reports nothing before it has a leader, and has no way to start without
// voting, so the supervisor reads the files itself. Their format is the same from etcd 3.0 to 3.7.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/status.h"
#include "runtime/host/files.h"
#include "runtime/system/file_descriptor.h"

namespace hexad {

// Returns fewer than `byte_count` bytes only at the end of `file`. Throws after an I/O error, naming `path`.
std::string ReadBytes(const FileDescriptor& file, const Path& path, uint64_t offset, size_t byte_count);

// Durably creates a log without entries, from which etcd starts as the member `member_id` of the cluster `cluster_id`.
// `data_directory` is etcd's --data-dir, and must have no log. Blocks, and throws CommandError.
void CreateEmptyRaftLog(const Path& data_directory, uint64_t cluster_id, uint64_t member_id);

// Every method blocks, and throws CommandError after an I/O error. Not thread-safe.
class RaftLog {
 public:
  // `data_directory` is etcd's --data-dir. Reads nothing yet.
  explicit RaftLog(const Path& data_directory) : directory_(data_directory / "member" / "wal") {}

  // Reads the records that are new since the last call; etcd may be running. Stops before a partly written record.
  // DataLoss if a record is damaged.
  absl::Status ReadNewRecords();
  // DataLoss if synced records follow the last one that was read, so that the gap is no torn write. Requires HasState,
  // and that etcd is not running.
  absl::Status CheckUnreadTail() const;
  // An alternative to the first ReadNewRecords, which skips older files. The next two methods require it.
  absl::Status ReadAllRecords();
  // The term and the index of each, in ascending order.
  [[nodiscard]] std::vector<std::pair<uint64_t, uint64_t>> ListCommittedSnapshots() const;
  // The highest index whose entry the files lack, so that a snapshot must cover it. 0 if they have all entries.
  [[nodiscard]] uint64_t GetLastMissingIndex() const;

  // False if the member has never stored an entry or a vote.
  [[nodiscard]] bool HasState() const { return term_ > 0; }
  [[nodiscard]] uint64_t GetMemberId() const { return member_id_; }
  [[nodiscard]] uint64_t GetClusterId() const { return cluster_id_; }
  [[nodiscard]] uint64_t GetTerm() const { return term_; }
  // The term and the index of the last entry, which may be in a snapshot.
  [[nodiscard]] std::pair<uint64_t, uint64_t> GetLastEntry() const { return std::max(last_entry_, last_snapshot_); }

  // Identifies these very files, not a copy of them, and how far they have been read.
  [[nodiscard]] std::string FormatMarker() const;
  // True if `marker` is from these files, and they still reach its position.
  [[nodiscard]] bool ReachesMarker(std::string_view marker) const;

  // Durably does what Raft does on a message with a later `term`. Requires HasState, and that etcd is not running.
  void RaiseTerm(uint64_t term);

 private:
  [[nodiscard]] std::vector<std::string> ListFileNames() const;
  absl::Status ReadFromFile(std::span<const std::string> file_names);
  absl::Status ReadRecordsOfFile();
  bool ApplyRecord(std::string_view frame);

  Path directory_;
  // The position after the last record that was read, and the running checksum there.
  std::string file_name_;
  uint64_t offset_ = 0;
  uint32_t checksum_ = 0;
  // False for ReadNewRecords, which may read the files out of order.
  bool verifies_file_chain_ = false;

  uint64_t member_id_ = 0;
  uint64_t cluster_id_ = 0;
  uint64_t term_ = 0;
  uint64_t commit_index_ = 0;
  std::pair<uint64_t, uint64_t> last_entry_;
  std::pair<uint64_t, uint64_t> last_snapshot_;
  std::pair<uint64_t, uint64_t> pending_snapshot_;
  std::vector<std::pair<uint64_t, uint64_t>> snapshots_;
  uint64_t last_skipped_index_ = 0;
};

}  // namespace hexad
