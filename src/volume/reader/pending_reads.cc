#include "volume/reader/pending_reads.h"

#include <algorithm>
#include <mutex>

#include "protocol/compact_cell.h"
#include "runtime/probe.h"
#include "runtime/processor.h"

namespace hexad::volume {
namespace {

bool BuildPage(const ReadResult& result, const std::optional<CellQuery>& query, const PageTail* tail, Page& page) {
  const auto* const summary = std::get_if<PageSummary>(&result.contents);
  if (tail == nullptr || summary == nullptr || !query) {
    result.BuildPage(query, page);
    return tail == nullptr || tail->ApplyRecords(page).ok();
  }
  RecordProbe("volume.tail_applied_to_cell");
  CompactCell cell(*summary, query->key);
  const auto apply_record = [&](const RedoRecord& record) { return cell.ApplyRecord(record); };
  if (!std::ranges::all_of(tail->GetRecords(), apply_record) || !cell.IsValid()) return false;
  cell.BuildPage(page);
  return true;
}

}  // namespace

void StoredQuery::AssignQuery(const std::optional<CellQuery>& query) {
  is_cell_read_ = query.has_value();
  if (!query) return;
  key_.resize(query->key.size());
  std::ranges::copy(query->key, key_.data());
  may_insert_ = query->may_insert;
}

void DeliverReads(std::span<ReadDelivery> deliveries) {
  for (auto first = deliveries.begin(); first != deliveries.end(); ++first) {
    PendingReads* const owner = first->ticket.owner;
    if (owner == nullptr) continue;
    std::unique_lock lock(owner->lock_);
    const bool was_empty = owner->queued_deliveries_.empty();
    for (ReadDelivery& delivery : std::span(first, deliveries.end())) {
      if (delivery.ticket.owner == owner) owner->queued_deliveries_.push_back(std::exchange(delivery, {}));
    }
    lock.unlock();
    if (was_empty) EventLoop::GetCurrent()->Post([owner] { owner->loop_.Post([owner] { owner->FinishReads(); }); });
  }
}

ReadTicket PendingReads::AddRead(const std::optional<CellQuery>& query, Page& page, Volume::ReadCallback callback) {
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t slot_index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  if (!free_slot_indexes_.empty()) PrefetchLineToWrite(&slots_[free_slot_indexes_.back()]);
  Slot& slot = slots_[slot_index];
  slot.query.AssignQuery(query);
  slot.page = &page;
  slot.callback = std::move(callback);
  return {this, slot_index, slot.generation};
}

void PendingReads::FinishReads() {
  {
    const std::scoped_lock lock(lock_);
    deliveries_.swap(queued_deliveries_);
  }
  // The processor cache misses of the reads overlap, in stages.
  constexpr size_t kStageDistance = 4;
  const auto prefetch_slot = [this](size_t index) {
    if (index >= deliveries_.size()) return;
    PrefetchLine(&slots_[deliveries_[index].ticket.slot_index]);
    PrefetchLine(&slots_[deliveries_[index].ticket.slot_index].callback);
  };
  const auto prefetch_page = [this](size_t index) {
    if (index >= deliveries_.size() || !deliveries_[index].result) return;
    deliveries_[index].result->PrefetchPage(*slots_[deliveries_[index].ticket.slot_index].page);
  };
  for (size_t index = 0; index < 2 * kStageDistance; ++index) prefetch_slot(index);
  for (size_t index = 0; index < kStageDistance; ++index) prefetch_page(index);
  for (size_t index = 0; index < deliveries_.size(); ++index) {
    prefetch_slot(index + 2 * kStageDistance);
    prefetch_page(index + kStageDistance);
    const auto& [ticket, result, tail, reply] = deliveries_[index];
    Slot& slot = slots_[ticket.slot_index];
    if (slot.generation != ticket.generation) continue;
    ++slot.generation;
    const bool is_valid = result && BuildPage(*result, slot.query.GetQuery(), tail.get(), *slot.page);
    free_slot_indexes_.push_back(ticket.slot_index);
    // The callback may start a read, which reuses or moves the slot.
    std::exchange(slot.callback, nullptr)(is_valid);
  }
  deliveries_.clear();
}

}  // namespace hexad::volume
