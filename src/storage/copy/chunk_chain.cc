#include "storage/copy/chunk_chain.h"

#include <algorithm>

namespace hexad::storage {
namespace {

constexpr size_t kSearchGrowthFactor = 8;

}  // namespace

std::optional<Lsn> ChunkChain::GetHoleEnd() const {
  return detached_.empty() ? std::nullopt : std::optional(detached_.begin()->first);
}

void ChunkChain::AddChunk(Lsn previous, const ChunkLocation& chunk) {
  if (previous == GetTail()) {
    AppendLink(chunk);
    AttachChunks();
  } else {
    detached_.emplace_hint(detached_.end(), previous, chunk);
    oldest_detached_position_ = std::min(oldest_detached_position_, chunk.position);
  }
}

void ChunkChain::AppendLink(const ChunkLocation& chunk) {
  for (auto link = links_.rbegin(); link != links_.rend() && link->oldest_position > chunk.position; ++link) {
    link->oldest_position = chunk.position;
  }
  const uint64_t total_redo_bytes = (links_.empty() ? 0 : links_.back().total_redo_bytes) + chunk.redo_bytes;
  const uint64_t total_record_count = chunk.record_count == 0
                                          ? ChainPoint::FromUncountedLsn(chunk.end).record_count
                                          : GetPointOfFirst(links_.size()).record_count + chunk.record_count;
  links_.push_back({chunk, total_redo_bytes, total_record_count, chunk.position});
  tail_ = chunk.end;
}

void ChunkChain::AttachChunks() {
  while (!detached_.empty() && detached_.begin()->first <= GetTail()) {
    const auto& [previous, chunk] = *detached_.begin();
    is_contradicted_ |= IsContradictedBy(previous, chunk.end);
    if (previous == GetTail()) AppendLink(chunk);
    detached_.erase(detached_.begin());
  }
  if (detached_.empty()) oldest_detached_position_ = UINT64_MAX;
}

void ChunkChain::AdvanceScl(WalPosition durable_position) {
  if (scl_ == tail_) return;
  size_t count = durable_count_;
  while (count < links_.size() && links_[count].chunk.position < durable_position) ++count;
  SetDurableCount(count);
}

void ChunkChain::SetDurableCount(size_t count) {
  durable_count_ = count;
  scl_ = GetEndOfFirst(count);
}

void ChunkChain::AdvanceBase(ChainPoint base) {
  if (base.lsn <= base_) return;
  if (base.lsn <= GetTail() && FindPoint(base.lsn) != base) {
    is_contradicted_ = true;
    return;
  }
  if (base.lsn > GetTail()) {
    links_.clear();
    start_ = base;
    tail_ = base.lsn;
    durable_count_ = 0;
    AttachChunks();
  }
  base_count_ = CountChunksUpTo(base.lsn);
  base_ = base.lsn;
  SetDurableCount(std::max(durable_count_, base_count_));
}

void ChunkChain::RemoveVoidChunks(absl::FunctionRef<bool(Lsn)> is_void) {
  while (GetTail() > base_ && is_void(GetTail())) {
    links_.pop_back();
    tail_ = GetEndOfFirst(links_.size());
  }
  SetDurableCount(std::min(durable_count_, links_.size()));
  RemoveDetached([&](const ChunkLocation& chunk) { return is_void(chunk.end); });
}

void ChunkChain::TrimStart(WalFileNumber first_file) {
  while (start_.lsn < base_ && GetWalFile(links_.front().oldest_position) < first_file) {
    start_ = GetPointOfFirst(1);
    links_.pop_front();
    --base_count_;
    --durable_count_;
  }
}

void ChunkChain::TrimDetached(WalFileNumber first_file) {
  if (GetOldestDetachedFile() >= first_file) return;
  RemoveDetached([&](const ChunkLocation& chunk) { return GetWalFile(chunk.position) < first_file; });
}

void ChunkChain::TrimDetachedUpTo(Lsn lsn) {
  if (detached_.empty() || detached_.begin()->second.end > lsn) return;
  RemoveDetached([&](const ChunkLocation& chunk) { return chunk.end <= lsn; });
}

void ChunkChain::RemoveDetached(absl::FunctionRef<bool(const ChunkLocation&)> should_remove) {
  std::erase_if(detached_, [&](const auto& entry) { return should_remove(entry.second); });
  oldest_detached_position_ = UINT64_MAX;
  for (const auto& [previous, chunk] : detached_) {
    oldest_detached_position_ = std::min(oldest_detached_position_, chunk.position);
  }
}

size_t ChunkChain::CountChunksUpTo(Lsn lsn) const {
  if (lsn <= start_.lsn) return 0;
  if (lsn >= GetTail()) return links_.size();
  if (lsn == base_) return base_count_;
  // The read points are near the tail, and each step of a search among all links would be a cache miss.
  size_t distance = 1;
  while (distance < links_.size() && links_[links_.size() - 1 - distance].chunk.end > lsn)
    distance *= kSearchGrowthFactor;
  const auto first = links_.end() - static_cast<ptrdiff_t>(std::min(distance, links_.size()));
  return std::ranges::upper_bound(first, links_.end(), lsn, {}, [](const Link& link) { return link.chunk.end; }) -
         links_.begin();
}

uint64_t ChunkChain::GetRedoBytes(Lsn after, Lsn last) const {
  const size_t begin = CountChunksUpTo(after);
  const size_t end = CountChunksUpTo(last);
  if (begin >= end) return 0;
  return links_[end - 1].total_redo_bytes - links_[begin].total_redo_bytes + links_[begin].chunk.redo_bytes;
}

Lsn ChunkChain::FindPrefixEnd(uint64_t min_redo_bytes) const {
  const auto first = links_.begin() + static_cast<ptrdiff_t>(CountChunksUpTo(base_));
  const auto get_preceding_bytes = [](const Link& link) { return link.total_redo_bytes - link.chunk.redo_bytes; };
  const auto end = std::partition_point(first, links_.end(), [&](const Link& link) {
    return get_preceding_bytes(link) - get_preceding_bytes(*first) < min_redo_bytes ||
           GetWalFile(link.oldest_position) == GetWalFile(first->oldest_position);
  });
  return GetEndOfFirst(end - links_.begin());
}

Lsn ChunkChain::FindRunEnd(Lsn begin, Lsn limit, uint64_t redo_bytes) const {
  Lsn end = limit;
  uint64_t total_bytes = 0;
  VisitChunks(begin, [&](const ChunkLocation& chunk) {
    total_bytes += chunk.redo_bytes;
    if (total_bytes < redo_bytes && chunk.end < limit) return true;
    end = std::min(chunk.end, limit);
    return false;
  });
  return end;
}

void ChunkChain::VisitChunks(Lsn after, absl::FunctionRef<bool(const ChunkLocation&)> visit) const {
  for (size_t index = CountChunksUpTo(after); index < links_.size(); ++index) {
    if (!visit(links_[index].chunk)) return;
  }
}

std::vector<ChunkLocation> ChunkChain::ListChunks(Lsn after, Lsn last, size_t max_bytes, size_t max_count) const {
  std::vector<ChunkLocation> chunks;
  size_t total_bytes = 0;
  VisitChunks(after, [&](const ChunkLocation& chunk) {
    if (chunk.end > last) return false;
    chunks.push_back(chunk);
    total_bytes += chunk.size;
    return total_bytes < max_bytes && chunks.size() < max_count;
  });
  return chunks;
}

WalPosition ChunkChain::GetOldestPosition(Lsn after) const {
  const size_t index = CountChunksUpTo(after);
  return index < links_.size() ? links_[index].oldest_position : UINT64_MAX;
}

}  // namespace hexad::storage
