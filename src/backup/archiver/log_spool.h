#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "backup/backup_options.h"
#include "protocol/lsn.h"
#include "runtime/environment.h"
#include "runtime/synchronization.h"

namespace hexad::backup {

// The redo in (begin, end]: whole, durable transactions of one epoch, as their batches' chunks in order. Without chunks
// it crosses a cut: `begin` is the cut, and `end` the start of the epoch that it opened.
struct LogPiece {
  Lsn begin;
  Lsn end;
  std::string chunks;
};

using LogPiecePointer = std::shared_ptr<const LogPiece>;

// The redo that this archiver has received and that the backup may lack, in LSN order, possibly with gaps. It does not
// survive the process: the other archivers have the same redo. It belongs to one loop, on which one fiber appends and
// one other reads and trims.
class LogSpool {
 public:
  LogSpool(Disk& disk, const ArchiverOptions& options) : disk_(disk), options_(options) {}

  // Removes the files of an earlier process. Suspends.
  absl::Status RemoveOldFiles();

  // While false, nothing may be appended. Suspends, to move the newest pieces to the disk.
  bool MakeSpace();
  void AppendPiece(const LogPiece& piece);

  [[nodiscard]] bool IsEmpty() const { return entries_.empty(); }
  // Requires a piece.
  [[nodiscard]] Lsn GetBegin() const { return entries_.front().begin; }
  [[nodiscard]] Lsn GetLastBegin() const { return entries_.back().begin; }
  [[nodiscard]] bool HasGap() const;
  [[nodiscard]] uint64_t GetBytes() const { return memory_bytes_ + disk_bytes_; }
  // The oldest pieces, up to a gap or to about `max_bytes`. Drops one whose file cannot be read. Suspends.
  std::vector<LogPiecePointer> ReadPieces(size_t max_bytes);
  // Drops the pieces that end at or below `lsn`. Suspends.
  void TrimUpTo(Lsn lsn);

 private:
  struct Entry {
    Lsn begin;
    Lsn end;
    size_t size = 0;
    // Null while it is in a file.
    std::shared_ptr<LogPiece> piece;
    uint32_t checksum = 0;
    // False once a reader may hold `piece`.
    bool is_growing = true;
  };

  absl::Status WriteFile(Entry& entry);
  absl::StatusOr<LogPiecePointer> ReadFile(const Entry& entry);
  void RemoveFirstEntry();

  Disk& disk_;
  const ArchiverOptions& options_;
  // Held while an entry is used across a suspension.
  FiberMutex mutex_;
  std::deque<Entry> entries_;
  uint64_t memory_bytes_ = 0;
  uint64_t disk_bytes_ = 0;
};

}  // namespace hexad::backup
