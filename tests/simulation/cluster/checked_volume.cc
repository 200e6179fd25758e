#include "simulation/cluster/checked_volume.h"

#include <algorithm>

#include "metadata/keys.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::simulation {
namespace {

using engine::FrameEvent;

constexpr Duration kMaxBatchingDelay = 20ms;

const char* GetProbeName(FrameEvent event, const Page& page) {
  if (event == FrameEvent::kRetained) return "shadow.retained_frame";
  if (event == FrameEvent::kUpgraded) return "shadow.upgraded_frame";
  if (event == FrameEvent::kPartialFrameChanged) return "shadow.changed_partial_frame";
  return IsPartialPage(page) ? "shadow.loaded_partial_frame" : "shadow.loaded_whole_frame";
}

}  // namespace

CheckedVolume::CheckedVolume(Volume& target, ShadowLog& log, Random& random, double delay_probability)
    : ObservedVolume(target, [](const RedoTransaction&) {}),
      log_(log),
      random_(random),
      delay_probability_(delay_probability) {
  engine::frame_observer = &CheckFrame;
}

Lsn CheckedVolume::Append(const RedoTransaction& transaction) {
  const Lsn first_lsn = ObservedVolume::Append(transaction);
  log_.AddTransaction(transaction, first_lsn);
  return first_lsn;
}

absl::Status CheckedVolume::ReadPage(PageId page_id, Lsn snapshot, Page& page, TimePoint deadline) {
  const auto delay_call = [&] {
    const Duration delay = DrawDelay();
    if (delay > Duration()) SleepUntil(std::min(deadline, GetTime() + delay));
    return delay > Duration();
  };
  // Storage may have collected a version that a durable record has replaced, but in so short a run it seldom has.
  if (delay_call() && log_.ComputePage(page_id, GetDurableLsn()).page.lsn > snapshot && random_.DrawBoolean()) {
    RecordProbe("fault.collected_version");
    return MakeError(absl::StatusCode::kOutOfRange, "the version at snapshot {} has been collected", snapshot);
  }
  absl::Status status = ObservedVolume::ReadPage(page_id, snapshot, page, deadline);
  delay_call();
  return status;
}

void CheckedVolume::StartRead(PageId page_id, const std::optional<CellQuery>& query, Lsn min_snapshot,
                              Page& caller_page, ReadCallback callback) {
  // The caller's page may be written only just before its callback.
  auto result = std::make_unique<Page>();
  Page& page = *result;
  auto check_result = [this, page_id, min_snapshot, &caller_page, result = std::move(result),
                       callback = std::move(callback)](bool is_valid) mutable {
    if (is_valid) CheckReadResult(page_id, min_snapshot, *result);
    auto deliver_result = [&caller_page, is_valid, result = std::move(result),
                           callback = std::move(callback)]() mutable {
      if (is_valid) caller_page = *result;
      callback(is_valid);
    };
    const Duration delay = DrawDelay();
    if (delay == Duration()) return deliver_result();
    Spawn([delay, deliver_result = std::move(deliver_result)]() mutable {
      Sleep(delay);
      deliver_result();
    });
  };
  const Duration delay = DrawDelay();
  if (delay == Duration()) {
    StartDelayedReads();
    return ObservedVolume::StartRead(page_id, query, min_snapshot, page, std::move(check_result));
  }
  auto start_read = [this, page_id, query = query, key = std::string(query ? query->key : ""), min_snapshot, &page,
                     check_result = std::move(check_result)]() mutable {
    if (query) query->key = key;
    ObservedVolume::StartRead(page_id, query, min_snapshot, page, std::move(check_result));
  };
  Spawn([this, delay, start_read = std::move(start_read)]() mutable {
    Sleep(delay);
    delayed_reads_.emplace_back(std::move(start_read));
    Sleep(kMaxBatchingDelay);
    StartDelayedReads();
  });
}

void CheckedVolume::CheckFrame(const Volume& volume, FrameEvent event, PageId page_id, const Page& page) {
  const auto* const checked_volume = dynamic_cast<const CheckedVolume*>(&volume);
  if (checked_volume == nullptr) return;
  ShadowLog& log = checked_volume->log_;
  // A writer's frames have all of its records, durable or not.
  const bool is_writer = event != FrameEvent::kRetained;
  const Lsn durable_lsn = volume.GetDurableLsn();
  ShadowLog::Version expected =
      log.ComputePage(page_id, is_writer ? Lsn(durable_lsn.GetEpoch(), Lsn::kMaxCounter) : durable_lsn);
  // The record that discards a freed page bypasses the writer's cache.
  if (is_writer && page.lsn < expected.page.lsn && page.lsn == expected.undiscarded_lsn) {
    RecordProbe("shadow.frame_of_freed_page");
    expected = log.ComputePage(page_id, page.lsn);
  }
  const absl::Status status = ComparePages(page, expected.page);
  HEXAD_CHECK(status.ok(), "the frame of page {} of segment {} disagrees with the shadow log at {}: {}", page_id.index,
              page_id.segment, GetProbeName(event, page), GetMessage(status));
  RecordProbe(GetProbeName(event, page));
}

void CheckedVolume::CheckReadResult(PageId page_id, Lsn min_snapshot, const Page& page) const {
  HEXAD_CHECK(page.lsn <= GetDurableLsn(), "a batched read returned LSN {}, which is not durable", page.lsn);
  const absl::Status status = ComparePages(page, log_.ComputePage(page_id, std::max(min_snapshot, page.lsn)).page);
  HEXAD_CHECK(status.ok(), "the read of page {} of segment {} at min_snapshot {} disagrees with the shadow log: {}",
              page_id.index, page_id.segment, min_snapshot, GetMessage(status));
}

Duration CheckedVolume::DrawDelay() {
  if (delay_probability_ == 0 || !random_.DrawBoolean(delay_probability_)) return {};
  RecordProbe("fault.delayed_read");
  // The longest outlasts a page's eviction, or its materialization.
  return random_.DrawDuration(1us, random_.DrawChoice<Duration>({5ms, 5ms, 50ms, 50ms, 500ms}));
}

void CheckedVolume::StartDelayedReads() {
  for (absl::AnyInvocable<void()>& start_read : std::exchange(delayed_reads_, {})) start_read();
}

absl::StatusOr<metadata::KeyValueResult> CutObserver::Execute(const metadata::KeyValueTransaction& transaction,
                                                              TimePoint deadline) {
  if (std::ranges::count(transaction.writes, metadata::kVolumeKey, &metadata::KeyValueTransaction::Write::key) > 0) {
    log_.ReadCuts();
  }
  return target_.Execute(transaction, deadline);
}

}  // namespace hexad::simulation
