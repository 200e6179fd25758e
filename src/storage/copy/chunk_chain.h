#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "absl/functional/function_ref.h"
#include "protocol/page.h"
#include "protocol/record_count.h"
#include "storage/wal/wal_format.h"

namespace hexad::storage {

// Describes a chunk whose bytes are in the WAL.
struct ChunkLocation {
  Lsn end;
  WalPosition position = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;
  // Bound the pages that it changes.
  PageIndex min_page = 0;
  PageIndex max_page = 0;
  // The memory that its records take in a RedoIndex.
  uint32_t redo_bytes = 0;
  // 0 if the records of its epoch are not counted (protocol/record_count.h).
  uint32_t record_count = 0;
};

// One copy's chunks (I1): an unbroken chain, and the detached chunks beyond its first hole. Does no I/O, and
// belongs to the node's main loop.
//
//   start <= base <= SCL <= tail
//
// Chunks up to the base are no longer needed, and are kept only for lagging peers. Those above the SCL are not yet
// durable. All four points are chunk ends, or Lsn().
class ChunkChain {
 public:
  explicit ChunkChain(ChainPoint base = {}) : start_(base), base_(base.lsn), scl_(base.lsn), tail_(base.lsn) {}

  [[nodiscard]] Lsn GetStart() const { return start_.lsn; }
  [[nodiscard]] Lsn GetBase() const { return base_; }
  [[nodiscard]] Lsn GetScl() const { return scl_; }
  [[nodiscard]] Lsn GetTail() const { return tail_; }
  // The end of the first hole, if there are detached chunks.
  [[nodiscard]] std::optional<Lsn> GetHoleEnd() const;

  // True unless the chunk that follows `previous` is already here or below the base.
  [[nodiscard]] bool IsMissing(Lsn previous) const { return previous >= GetTail() && !detached_.contains(previous); }
  // True if a chunk from `previous` to `end` proves that the tail is no chunk end of the log that it belongs to.
  [[nodiscard]] bool IsContradictedBy(Lsn previous, Lsn end) const { return previous < GetTail() && GetTail() < end; }
  // True once a detached chunk or a new base has contradicted the chain.
  [[nodiscard]] bool IsContradicted() const { return is_contradicted_; }
  // Requires IsMissing(previous).
  void AddChunk(Lsn previous, const ChunkLocation& chunk);
  // Advances the SCL over the chunks that are durable in the WAL.
  void AdvanceScl(WalPosition durable_position);
  // Raises the base to a chunk end. If that is above the tail, the chain restarts there.
  void AdvanceBase(ChainPoint base);
  // Removes the chunks above the base whose end is void.
  void RemoveVoidChunks(absl::FunctionRef<bool(Lsn)> is_void);
  // Each forgets chunks that lie in WAL files below `first_file`: materialized ones, or detached ones.
  void TrimStart(WalFileNumber first_file);
  void TrimDetached(WalFileNumber first_file);
  // Forgets the detached chunks that end at or below `lsn`.
  void TrimDetachedUpTo(Lsn lsn);

  // The last chunk end at or below `lsn`, or the start.
  [[nodiscard]] Lsn FindChunkEnd(Lsn lsn) const { return GetEndOfFirst(CountChunksUpTo(lsn)); }
  // The same, with the record count there.
  [[nodiscard]] ChainPoint FindPoint(Lsn lsn) const { return GetPointOfFirst(CountChunksUpTo(lsn)); }
  // The chain's chunks with after < end <= last.
  [[nodiscard]] size_t CountChunks(Lsn after, Lsn last) const {
    return after < last ? CountChunksUpTo(last) - CountChunksUpTo(after) : 0;
  }
  // The end of the shortest run of chunks above `begin` that has `redo_bytes`, or `limit`, which is a chunk end.
  [[nodiscard]] Lsn FindRunEnd(Lsn begin, Lsn limit, uint64_t redo_bytes) const;
  // The sum of `redo_bytes` over the chain's chunks with after < end <= last.
  [[nodiscard]] uint64_t GetRedoBytes(Lsn after, Lsn last) const;
  // The end of the shortest prefix of the chunks above the base that has at least `min_redo_bytes`, and after which no
  // chunk is in their oldest WAL file. The tail if there is none.
  [[nodiscard]] Lsn FindPrefixEnd(uint64_t min_redo_bytes) const;
  // Visits the chain's chunks above `after`, in order, until `visit` returns false.
  void VisitChunks(Lsn after, absl::FunctionRef<bool(const ChunkLocation&)> visit) const;
  // The first of the chain's chunks with after < end <= last, within the limits but at least one if there is any.
  [[nodiscard]] std::vector<ChunkLocation> ListChunks(Lsn after, Lsn last, size_t max_bytes, size_t max_count) const;
  // The lowest WAL position of the chain's chunks above `after`, and its file. All bits are set if there is none.
  [[nodiscard]] WalPosition GetOldestPosition(Lsn after) const;
  [[nodiscard]] WalFileNumber GetOldestFile(Lsn after) const { return GetWalFile(GetOldestPosition(after)); }
  // The same for the detached chunks.
  [[nodiscard]] WalPosition GetOldestDetachedPosition() const { return oldest_detached_position_; }
  [[nodiscard]] WalFileNumber GetOldestDetachedFile() const { return GetWalFile(oldest_detached_position_); }

 private:
  struct Link {
    ChunkLocation chunk;
    // The sum of `redo_bytes` up to and including this chunk.
    uint64_t total_redo_bytes;
    // The segment's record count at the chunk's end.
    uint64_t total_record_count;
    // The lowest WAL position of this chunk and all later ones. Gossip logs chunks out of order.
    WalPosition oldest_position;
  };

  [[nodiscard]] ChainPoint GetPointOfFirst(size_t count) const {
    return count == 0 ? start_ : ChainPoint{links_[count - 1].chunk.end, links_[count - 1].total_record_count};
  }
  [[nodiscard]] Lsn GetEndOfFirst(size_t count) const { return GetPointOfFirst(count).lsn; }
  [[nodiscard]] size_t CountChunksUpTo(Lsn lsn) const;
  void SetDurableCount(size_t count);
  void AppendLink(const ChunkLocation& chunk);
  void AttachChunks();
  void RemoveDetached(absl::FunctionRef<bool(const ChunkLocation&)> should_remove);

  ChainPoint start_;
  Lsn base_;
  // The ends of the durable links and of all links. Passes over all copies then read no link, each a cache miss.
  Lsn scl_;
  Lsn tail_;
  // The links up to the base, and up to the SCL.
  size_t base_count_ = 0;
  size_t durable_count_ = 0;
  std::deque<Link> links_;
  // By the end of the previous chunk.
  std::map<Lsn, ChunkLocation> detached_;
  // A lower bound, which RemoveDetached makes exact.
  WalPosition oldest_detached_position_ = UINT64_MAX;
  bool is_contradicted_ = false;
};

}  // namespace hexad::storage
