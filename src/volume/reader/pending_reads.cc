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

void StoredQuery::AssignQuery(const std::optional<CellQuery>& query) {
  is_cell_read_ = query.has_value();
  if (!query) return;
  key_.resize(query->key.size());
  std::ranges::copy(query->key, key_.data());
  may_insert_ = query->may_insert;
}

std::string_view DeliveryQueue::StoreReply(std::string reply) {
  ScheduleFlush();
  return replies_->emplace_front(std::move(reply));
}

void DeliveryQueue::AddDelivery(ReadDelivery delivery) {
  ScheduleFlush();
  auto recipient = std::ranges::find(recipients_, delivery.ticket.owner, &Recipient::owner);
  if (recipient == recipients_.end()) recipient = recipients_.insert(recipient, {delivery.ticket.owner});
  if (recipient->deliveries.empty()) recipient->deliveries.reserve(2 * recipient->previous_count);
  recipient->deliveries.push_back(std::move(delivery));
}

void DeliveryQueue::ScheduleFlush() {
  if (replies_ != nullptr) return;
  replies_ = std::make_shared<std::forward_list<std::string>>();
  EventLoop::GetCurrent()->Post([this] { Flush(); });
}

void DeliveryQueue::Flush() {
  for (auto& [owner, deliveries, previous_count] : recipients_) {
    if (deliveries.empty()) continue;
    previous_count = deliveries.size();
    owner->loop_.Post(
        [owner, deliveries = std::exchange(deliveries, {}), replies = replies_] { owner->FinishReads(deliveries); });
  }
  replies_ = nullptr;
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

void PendingReads::FinishReads(std::span<const ReadDelivery> deliveries) {
  // The processor cache misses of the reads overlap, in stages.
  constexpr size_t kStageDistance = 4;
  const auto prefetch_slot = [&](size_t index) {
    if (index >= deliveries.size()) return;
    PrefetchLine(&slots_[deliveries[index].ticket.slot_index]);
    PrefetchLine(&slots_[deliveries[index].ticket.slot_index].callback);
  };
  const auto prefetch_page = [&](size_t index) {
    if (index >= deliveries.size() || !deliveries[index].result) return;
    deliveries[index].result->PrefetchPage(*slots_[deliveries[index].ticket.slot_index].page);
  };
  for (size_t index = 0; index < 2 * kStageDistance; ++index) prefetch_slot(index);
  for (size_t index = 0; index < kStageDistance; ++index) prefetch_page(index);
  for (size_t index = 0; index < deliveries.size(); ++index) {
    prefetch_slot(index + 2 * kStageDistance);
    prefetch_page(index + kStageDistance);
    const auto& [ticket, result, tail] = deliveries[index];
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
