#pragma once

#include <forward_list>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "protocol/quorum.h"
#include "protocol/read_batch.h"
#include "runtime/event_loop.h"
#include "runtime/processor.h"
#include "volume/tail_index.h"
#include "volume/volume.h"

namespace hexad::volume {

class PendingReads;

// Names one read. It is a value, so the loops that route the read share no memory with the loop that started it.
struct ReadTicket {
  PendingReads* owner = nullptr;
  uint32_t slot_index = 0;
  // A slot is reused, and a hedged read may get a result after that.
  uint32_t generation = 0;
};

// A CellQuery that owns its key, or nothing.
class StoredQuery {
 public:
  StoredQuery() = default;
  explicit StoredQuery(const std::optional<CellQuery>& query) { AssignQuery(query); }

  // Faster than operator=, which copies byte by byte.
  void AssignQuery(const std::optional<CellQuery>& query);

  [[nodiscard]] std::optional<CellQuery> GetQuery() const {
    return is_cell_read_ ? std::optional(CellQuery{{key_.data(), key_.size()}, may_insert_}) : std::nullopt;
  }

 private:
  absl::InlinedVector<char, 32> key_;
  bool is_cell_read_ = false;
  bool may_insert_ = false;
};

struct ReadDelivery {
  ReadTicket ticket;
  // Valid for the read's query. Nothing if the read has failed.
  std::optional<ReadResult> result;
  std::shared_ptr<const PageTail> tail;
};

// Passes results to the loops that started their reads. Each of those is woken once for all that this queue's loop
// delivers in one turn, such as the replies in one message of a relay. Used on one loop only, and never destroyed.
class DeliveryQueue {
 public:
  // Returns a view of `reply` that is valid until the results that are added in this turn have been used.
  std::string_view StoreReply(std::string reply);
  void AddDelivery(ReadDelivery delivery);

 private:
  struct Recipient {
    PendingReads* owner = nullptr;
    std::vector<ReadDelivery> deliveries = {};
    size_t previous_count = 0;
  };

  void ScheduleFlush();
  void Flush();

  std::vector<Recipient> recipients_;
  // Null unless Flush is scheduled.
  std::shared_ptr<std::forward_list<std::string>> replies_;
};

// The reads that one loop has started. That loop builds their pages and runs their callbacks, so a page is written by
// the core that is about to use it. Only a read's first delivery counts. Used on its loop only, and never destroyed.
class PendingReads {
 public:
  explicit PendingReads(EventLoop& loop) : loop_(loop) {}

  // From any thread.
  [[nodiscard]] EventLoop& GetLoop() const { return loop_; }

  ReadTicket AddRead(const std::optional<CellQuery>& query, Page& page, Volume::ReadCallback callback);

 private:
  friend class DeliveryQueue;

  struct Slot {
    uint32_t generation = 0;
    StoredQuery query;
    Page* page = nullptr;
    Volume::ReadCallback callback;
  };

  void FinishReads(std::span<const ReadDelivery> deliveries);

  EventLoop& loop_;
  alignas(kCacheLineBytes) std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indexes_;
};

}  // namespace hexad::volume
