// Random transactions on a few pages, and the exact contents of every page after each of them.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "runtime/check.h"
#include "simulation/cluster/page_engine.h"

namespace hexad::simulation {

class PageHistory {
 public:
  static constexpr SegmentId kSegmentCount = 3;
  static constexpr PageIndex kPagesPerSegment = 24;
  static constexpr size_t kPageCount = size_t{kSegmentCount} * kPagesPerSegment;

  struct State {
    // Lsn::GetMax() unless the commit was acknowledged.
    Lsn lsn;
    std::vector<std::shared_ptr<const Page>> pages;
  };

  explicit PageHistory(Random& random) : random_(random) {}

  static PageId GetPageId(size_t index) {
    return {static_cast<SegmentId>(index % kSegmentCount), static_cast<PageIndex>(1 + index / kSegmentCount)};
  }
  static size_t GetIndex(PageId page_id) { return size_t{page_id.index - 1} * kSegmentCount + page_id.segment; }

  [[nodiscard]] const std::vector<State>& GetStates() const { return states_; }
  // Forgets the states after that one.
  void TruncateStates(size_t last_index) { states_.resize(last_index + 1); }

  // Each record initializes a page or overwrites up to `max_record_bytes` of it. Only an appended transaction adds a
  // state. Suspends.
  absl::Status CommitTransaction(PageEngine& writer, size_t record_count, size_t max_record_bytes) {
    State state{Lsn::GetMax(), states_.back().pages};
    RedoTransaction transaction;
    for (size_t count = 0; count < record_count; ++count) AddRecord(max_record_bytes, state, transaction);
    absl::Status status;
    writer.UseVolume([&](volume::Volume& volume) {
      const TimePoint deadline = GetTime() + 5s;
      status = volume.AdmitWrite(deadline);
      if (!status.ok()) return;
      states_.push_back(state);
      const Lsn lsn = volume.Append(transaction) + (record_count - 1);
      status = volume.WaitUntilDurable(lsn, deadline);
      if (status.ok()) states_.back().lsn = lsn;
    });
    return status;
  }

  // Suspends.
  static absl::StatusOr<Page> ReadPage(PageEngine& server, size_t index, Lsn lsn) {
    Page page{};
    absl::Status status;
    server.UseVolume(
        [&](volume::Volume& volume) { status = volume.ReadPage(GetPageId(index), lsn, page, GetTime() + 10s); });
    if (!status.ok()) return status;
    return page;
  }

  // The index of the last state that equals the pages at the server's durable LSN. DataLoss if none does. Suspends.
  absl::StatusOr<size_t> FindCurrentState(PageEngine& server) const {
    Lsn lsn;
    server.UseVolume([&](volume::Volume& volume) { lsn = volume.GetDurableLsn(); });
    std::vector<Page> pages;
    for (size_t index = 0; index < kPageCount; ++index) {
      HEXAD_ASSIGN_OR_RETURN(pages.emplace_back(), ReadPage(server, index, lsn));
    }
    for (size_t count = states_.size(); count > 0; --count) {
      const auto get_payload = [](const std::shared_ptr<const Page>& page) -> auto& { return page->payload; };
      if (std::ranges::equal(pages, states_[count - 1].pages, {}, &Page::payload, get_payload)) return count - 1;
    }
    return MakeError(absl::StatusCode::kDataLoss, "the pages at LSN {} are those of no prefix of the log", lsn);
  }

 private:
  void AddRecord(size_t max_record_bytes, State& state, RedoTransaction& transaction) {
    // Skewed, so that some pages change rarely.
    const size_t index = random_.DrawIndex(1 + random_.DrawIndex(kPageCount));
    const auto page = std::make_shared<Page>(*state.pages[index]);
    std::string operations;
    if (page->lsn == Lsn() || random_.DrawBoolean(0.1)) AppendInitialize(operations);
    std::string bytes(4 + random_.DrawIndex(max_record_bytes), 0);
    for (char& byte : bytes) byte = static_cast<char>(random_.DrawIndex(256));
    AppendWriteBytes(operations, kSlotArrayOffset + random_.DrawIndex(2000), bytes);
    transaction.AddRecord(GetPageId(index), page->version, operations);
    HEXAD_CHECK(ApplyRedo({.lsn = Lsn(1, 1), .page_version = page->version, .operations = operations}, *page).ok());
    state.pages[index] = page;
  }

  Random& random_;
  std::vector<State> states_{{Lsn(), {kPageCount, std::make_shared<Page>()}}};
};

}  // namespace hexad::simulation
