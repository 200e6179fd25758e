#pragma once

#include <functional>
#include <optional>
#include <span>

#include "storage/copy/copy_store.h"
#include "storage/deltas/delta_format.h"
#include "storage/deltas/delta_policy.h"

namespace hexad::storage {

// Moves redo from the WAL to delta files, and replaces damaged files from memory. It runs beside materialization, whose
// jobs take minutes. It schedules on the main loop, and encodes and writes on the background loop.
//
// It flushes all copies that are nearly due in one round, so one manifest frees the WAL files that they share.
class DeltaWriter {
 public:
  // Held redo is flushed only while `has_writer` returns true. The redo of a volume that cannot be opened must stay in
  // the WAL, from which `hexad recover` can open a prefix of it.
  DeltaWriter(CopyStore& store, EventLoop& background_loop, std::function<bool()> has_writer)
      : store_(store), background_loop_(background_loop), has_writer_(std::move(has_writer)) {}

  void Start();

  // The caller of these two has set the copy's `is_writing_deltas`. Both suspend.
  // Flushes as much of the copy's redo as is indexed, durable and committed.
  void FlushCopy(const CopyPointer& copy);
  // Stores and indexes consecutive deltas, the first of which begins at or below the delta end. Returns false if
  // `space_use` has no space for all of them.
  bool AppendDeltas(const CopyPointer& copy, std::span<const Delta> deltas, SpaceUse space_use);

  // The copy's records above `begin` and up to `end`, which are indexed. Suspends.
  [[nodiscard]] Delta EncodeDelta(const SegmentCopy& copy, Lsn begin, ChainPoint end) const;

  [[nodiscard]] uint64_t GetWrittenBytes() const { return written_bytes_; }

 private:
  // The highest point that the copy could flush to.
  [[nodiscard]] Lsn GetFlushLimit(const SegmentCopy& copy) const;
  // True if the copy's redo in the WAL has reached `ratio` of the age or the distance at which it must leave.
  [[nodiscard]] bool IsDue(const DeltaPolicy& policy, const SegmentCopy& copy, double ratio) const;
  void FlushDueCopies();
  // Returns the files of the records up to `target`, or of the first part of them if space runs out.
  std::vector<pb::DeltaFileRecord> WriteRecords(SegmentCopy& copy, Lsn target);
  void ReplaceDamagedFiles(const CopyPointer& copy);
  std::optional<pb::DeltaFileRecord> WriteFile(SegmentCopy& copy, const Delta& delta, SpaceUse space_use);

  CopyStore& store_;
  EventLoop& background_loop_;
  const std::function<bool()> has_writer_;
  uint64_t written_bytes_ = 0;
};

}  // namespace hexad::storage
