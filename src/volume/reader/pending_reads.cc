#include "volume/reader/pending_reads.h"

#include <algorithm>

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

StoredQuery::StoredQuery(const std::optional<CellQuery>& query) : is_cell_read_(query.has_value()) {
  if (!query) return;
  key_.assign(query->key.begin(), query->key.end());
  may_insert_ = query->may_insert;
}

ReadDeliveries::~ReadDeliveries() {
  for (std::vector<Delivery>& deliveries : deliveries_by_owner_) {
    PendingReads& owner = *deliveries.front().ticket.owner;
    owner.GetLoop().Post(
        [&owner, deliveries = std::move(deliveries), reply = reply_] { owner.FinishReads(deliveries); });
  }
}

void ReadDeliveries::AddDelivery(const Delivery& delivery) {
  constexpr size_t kExpectedCount = 16;
  auto* deliveries = std::ranges::find(deliveries_by_owner_, delivery.ticket.owner,
                                       [](const auto& list) { return list.front().ticket.owner; });
  if (deliveries == deliveries_by_owner_.end()) {
    deliveries = &deliveries_by_owner_.emplace_back();
    deliveries->reserve(kExpectedCount);
  }
  deliveries->push_back(delivery);
}

ReadTicket PendingReads::AddRead(const StoredQuery& query, Page& page, Volume::ReadCallback callback) {
  if (free_slot_indexes_.empty()) {
    free_slot_indexes_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t slot_index = free_slot_indexes_.back();
  free_slot_indexes_.pop_back();
  Slot& slot = slots_[slot_index];
  slot.query = query;
  slot.page = &page;
  slot.callback = std::move(callback);
  return {this, slot_index, slot.generation};
}

void PendingReads::FinishReads(std::span<const ReadDeliveries::Delivery> deliveries) {
  // The processor cache misses of all the reads overlap here.
  for (const auto& [ticket, result, tail] : deliveries) {
    PrefetchLine(&slots_[ticket.slot_index]);
    PrefetchLine(&slots_[ticket.slot_index].callback);
  }
  for (const auto& [ticket, result, tail] : deliveries) {
    if (result) result->PrefetchPage(*slots_[ticket.slot_index].page);
  }
  for (const auto& [ticket, result, tail] : deliveries) {
    Slot& slot = slots_[ticket.slot_index];
    if (slot.generation != ticket.generation) continue;
    ++slot.generation;
    const bool is_valid = result && BuildPage(*result, slot.query.GetQuery(), tail.get(), *slot.page);
    free_slot_indexes_.push_back(ticket.slot_index);
    // The callback may start a read, which reuses or moves the slot.
    std::exchange(slot.callback, nullptr)(is_valid);
  }
}

}  // namespace hexad::volume
