#include "backup/catalog.h"

#include <algorithm>
#include <utility>

#include "absl/time/time.h"
#include "backup/format/object_names.h"
#include "runtime/check.h"

namespace hexad::backup {
namespace {

// Consecutive log runs without a gap.
struct Span {
  int begin_index = 0;
  int end_index = 0;
  uint64_t begin_lsn = 0;
  uint64_t end_lsn = 0;
};

std::vector<Span> ListSpans(const pb::Catalog& catalog) {
  std::vector<Span> spans;
  for (int index = 0; index < catalog.log_runs_size(); ++index) {
    const pb::LogRun& run = catalog.log_runs(index);
    if (spans.empty() || spans.back().end_lsn != run.begin_lsn()) {
      spans.push_back({.begin_index = index, .begin_lsn = run.begin_lsn()});
    }
    spans.back().end_index = index + 1;
    spans.back().end_lsn = run.last().lsn();
  }
  return spans;
}

// The snapshot must be complete up to the span's start at least, and have no image above the target.
bool CanServe(const pb::SegmentSnapshot& snapshot, const Span& span, uint64_t target_lsn) {
  return snapshot.complete_lsn() >= span.begin_lsn && snapshot.usable_from().lsn() <= target_lsn;
}

template <typename Element, typename Predicate>
void RemovePrefix(google::protobuf::RepeatedPtrField<Element>& elements, Predicate is_removed) {
  int count = 0;
  while (count + 1 < elements.size() && is_removed(elements[count], elements[count + 1])) ++count;
  elements.DeleteSubrange(0, count);
}

void TrimHistory(int64_t time_us, pb::Catalog& history) {
  uint64_t replay_start = UINT64_MAX;
  for (pb::Catalog::Segment& segment : *history.mutable_segments()) {
    RemovePrefix(*segment.mutable_snapshots(),
                 [time_us](const auto&, const auto& next) { return GetRetentionTime(next.usable_from()) <= time_us; });
    for (const pb::SegmentSnapshot& snapshot : segment.snapshots()) {
      replay_start = std::min(replay_start, snapshot.complete_lsn());
    }
  }
  RemovePrefix(*history.mutable_log_runs(), [&](const pb::LogRun& run, const pb::LogRun& next) {
    return run.last().lsn() <= replay_start && GetRetentionTime(next.first()) <= time_us;
  });
  const uint64_t begin_lsn = history.log_runs().empty() ? 0 : history.log_runs(0).begin_lsn();
  for (auto* spans : {history.mutable_untimed_spans(), history.mutable_idle_spans()}) {
    RemovePrefix(*spans, [&](const pb::LogSpan& span, const auto&) { return span.after().lsn() <= begin_lsn; });
  }
  RemovePrefix(*history.mutable_user_sets(),
               [&](const auto&, const pb::UserSet& next) { return next.lsn() <= begin_lsn; });
}

// A segment's last snapshot makes way for an empty one that serves no target.
void DropRunFromHistory(uint64_t id, bool keeps_newest_log_run, pb::Catalog& history) {
  const auto is_lost = [id](const pb::SortedRun& run) { return run.id() == id; };
  auto& runs = *history.mutable_log_runs();
  const auto end = keeps_newest_log_run && !runs.empty() ? runs.end() - 1 : runs.end();
  const auto run = std::ranges::find_if(runs.begin(), end, is_lost, &pb::LogRun::run);
  if (run != end) runs.erase(run);
  for (pb::Catalog::Segment& segment : *history.mutable_segments()) {
    auto& snapshots = *segment.mutable_snapshots();
    const SegmentId segment_id = snapshots[0].segment();
    snapshots.erase(
        std::remove_if(snapshots.begin(), snapshots.end(),
                       [&](const auto& snapshot) { return std::ranges::any_of(snapshot.layers(), is_lost); }),
        snapshots.end());
    if (snapshots.empty()) snapshots.Add()->set_segment(segment_id);
  }
}

void DropRun(uint64_t id, bool keeps_newest_log_run, pb::Catalog& catalog) {
  for (pb::Catalog& history : *catalog.mutable_former_histories()) DropRunFromHistory(id, false, history);
  DropRunFromHistory(id, keeps_newest_log_run, catalog);
}

// Its points stay restorable until they expire.
void BeginHistory(uint64_t history_id, pb::Catalog& catalog) {
  pb::Catalog former = std::exchange(catalog, {});
  catalog.set_log_number(former.log_number());
  catalog.set_history_id(history_id);
  catalog.set_origin_id(former.origin_id());
  catalog.set_horizon_us(former.horizon_us());
  catalog.mutable_lost_run_ids()->Swap(former.mutable_lost_run_ids());
  catalog.mutable_former_histories()->Swap(former.mutable_former_histories());
  *catalog.add_former_histories() = std::move(former);
}

// Does nothing if some of its runs have been dropped meanwhile.
void ApplyMerge(const pb::LogRun& merged, pb::Catalog& catalog) {
  auto& runs = *catalog.mutable_log_runs();
  const auto first = std::ranges::find(runs, merged.begin_lsn(), &pb::LogRun::begin_lsn);
  const auto last =
      std::find_if(first, runs.end(), [&](const pb::LogRun& run) { return run.last().lsn() == merged.last().lsn(); });
  const auto is_gap = [](const pb::LogRun& run, const pb::LogRun& next) {
    return run.last().lsn() != next.begin_lsn();
  };
  if (last == runs.end() || std::adjacent_find(first, last + 1, is_gap) != last + 1) return;
  *first = merged;
  runs.erase(first + 1, last + 1);
}

}  // namespace

std::string FormatTime(int64_t time_us) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromUnixMicros(time_us), absl::UTCTimeZone());
}

int64_t GetRetentionTime(const pb::LogPoint& point) {
  // Before format version 4, `time_us` never fell.
  return point.retention_time_us() != 0 ? point.retention_time_us() : point.time_us();
}

pb::LogPoint FindHorizon(const pb::Catalog& catalog) {
  pb::LogPoint horizon = catalog.horizon();
  const auto advance_horizon = [&](const pb::LogPoint& point) {
    if (GetRetentionTime(point) > catalog.horizon_us()) return false;
    if (point.lsn() > horizon.lsn()) horizon = point;
    return true;
  };
  for (const pb::LogRun& run : catalog.log_runs()) {
    if (run.last().lsn() <= horizon.lsn()) continue;
    if (!std::ranges::all_of(run.inner_points(), advance_horizon) || !advance_horizon(run.last())) break;
  }
  return horizon;
}

std::vector<const pb::Catalog*> ListHistories(const pb::Catalog& catalog) {
  std::vector<const pb::Catalog*> histories;
  for (const pb::Catalog& history : catalog.former_histories()) histories.push_back(&history);
  histories.push_back(&catalog);
  return histories;
}

const pb::Catalog& FindHistory(const pb::Catalog& catalog, uint64_t history_id) {
  for (const pb::Catalog* history : ListHistories(catalog)) {
    if (history->history_id() == history_id) return *history;
  }
  return pb::Catalog::default_instance();
}

const pb::LogPoint& GetHead(const pb::Catalog& catalog) {
  return catalog.log_runs().empty() ? pb::LogPoint::default_instance() : catalog.log_runs().rbegin()->last();
}

Lsn GetContiguousStart(const pb::Catalog& catalog) {
  const std::vector<Span> spans = ListSpans(catalog);
  return Lsn::FromValue(spans.empty() ? 0 : spans.back().begin_lsn);
}

absl::Status ApplyLogObject(const pb::ObjectHeader& header, pb::Catalog& catalog) {
  if (header.has_catalog() && header.catalog().log_number() == catalog.log_number() + 1) {
    catalog = header.catalog();
    return absl::OkStatus();
  }
  const pb::LogEntry& entry = header.log_entry();
  const uint64_t previous_lsn = entry.begins_history() ? 0 : GetHead(catalog).lsn();
  const int segment_count =
      std::max(entry.begins_history() ? 0 : catalog.segments_size(), entry.segment_log_bytes_size());
  if (entry.previous_id() != catalog.log_id() || entry.log_run().begin_lsn() < previous_lsn ||
      entry.log_run().last().lsn() <= entry.log_run().begin_lsn() ||
      std::ranges::any_of(entry.snapshots(), [&](const pb::SegmentSnapshot& snapshot) {
        return std::cmp_greater_equal(snapshot.segment(), segment_count);
      })) {
    return MakeError(absl::StatusCode::kDataLoss, "the backup object {} belongs to another history of the volume",
                     FormatLogName(catalog.log_number() + 1));
  }
  if (entry.begins_history()) BeginHistory(header.id(), catalog);
  catalog.set_log_number(catalog.log_number() + 1);
  catalog.set_log_id(header.id());
  *catalog.add_log_runs() = entry.log_run();
  catalog.set_cut_id(entry.cut_id());
  catalog.mutable_untimed_spans()->MergeFrom(entry.untimed_spans());
  catalog.mutable_idle_spans()->MergeFrom(entry.idle_spans());
  *catalog.mutable_missing_run_ids() = entry.missing_run_ids();
  if (entry.has_volume()) *catalog.mutable_volume() = entry.volume();
  catalog.mutable_user_sets()->MergeFrom(entry.user_sets());
  while (catalog.segments_size() < segment_count) {
    pb::Catalog::Segment& segment = *catalog.add_segments();
    segment.set_created_lsn(previous_lsn);
    pb::SegmentSnapshot& empty_snapshot = *segment.add_snapshots();
    empty_snapshot.set_segment(catalog.segments_size() - 1);
    empty_snapshot.set_complete_lsn(previous_lsn);
    *empty_snapshot.mutable_usable_from() = entry.log_run().first();
  }
  for (int index = 0; index < entry.segment_log_bytes_size(); ++index) {
    pb::Catalog::Segment& segment = *catalog.mutable_segments(index);
    segment.set_log_bytes(segment.log_bytes() + entry.segment_log_bytes(index));
  }
  for (const pb::SegmentSnapshot& snapshot : entry.snapshots()) {
    pb::Catalog::Segment& segment = *catalog.mutable_segments(static_cast<int>(snapshot.segment()));
    *segment.add_snapshots() = snapshot;
    segment.set_log_bytes(0);
  }
  for (const pb::LogRun& merged : entry.merged_runs()) ApplyMerge(merged, catalog);
  for (const uint64_t id : entry.lost_run_ids()) DropLostRun(id, catalog);
  for (const uint64_t id : std::exchange(*catalog.mutable_lost_run_ids(), {})) DropLostRun(id, catalog);
  if (entry.trim_time_us() != 0) TrimCatalog(std::min(entry.trim_time_us(), catalog.horizon_us()), catalog);
  catalog.set_retention_us(entry.retention_us());
  RaiseHorizon(entry.horizon_us(), catalog);
  return absl::OkStatus();
}

void RaiseHorizon(int64_t horizon_us, pb::Catalog& catalog) {
  const auto raise_horizon = [horizon_us](pb::Catalog& history) {
    history.set_horizon_us(std::max(history.horizon_us(), horizon_us));
    *history.mutable_horizon() = FindHorizon(history);
  };
  std::ranges::for_each(*catalog.mutable_former_histories(), raise_horizon);
  raise_horizon(catalog);
}

void TrimCatalog(int64_t time_us, pb::Catalog& catalog) {
  auto& histories = *catalog.mutable_former_histories();
  const auto is_expired = [time_us](const pb::Catalog& history) {
    return GetRetentionTime(GetHead(history)) < time_us;
  };
  histories.erase(std::remove_if(histories.begin(), histories.end(), is_expired), histories.end());
  for (pb::Catalog& history : histories) TrimHistory(time_us, history);
  TrimHistory(time_us, catalog);
}

void DropLostRun(uint64_t id, pb::Catalog& catalog) { DropRun(id, /*keeps_newest_log_run=*/true, catalog); }

pb::Catalog OmitMissingRuns(pb::Catalog catalog) {
  for (const uint64_t id : catalog.missing_run_ids()) DropRun(id, /*keeps_newest_log_run=*/false, catalog);
  for (const uint64_t id : catalog.lost_run_ids()) DropRun(id, /*keeps_newest_log_run=*/false, catalog);
  return catalog;
}

std::vector<pb::LogSpan> ListReplayableSpans(const pb::Catalog& history) {
  const pb::LogPoint horizon = FindHorizon(history);
  std::vector<pb::LogSpan> replayable_spans;
  for (const Span& span : ListSpans(history)) {
    const pb::LogPoint* first = &history.log_runs(span.begin_index).first();
    const pb::LogPoint& last = history.log_runs(span.end_index - 1).last();
    const auto raise_first_point = [&](const pb::Catalog::Segment& segment) {
      if (segment.created_lsn() >= span.end_lsn) return true;
      const auto snapshot = std::ranges::find_if(
          segment.snapshots(), [&](const pb::SegmentSnapshot& each) { return CanServe(each, span, span.end_lsn); });
      if (snapshot == segment.snapshots().end()) return false;
      // The empty snapshot serves every point after the segment's creation, and earlier ones need none.
      if (snapshot->complete_lsn() != segment.created_lsn() && snapshot->usable_from().lsn() > first->lsn()) {
        first = &snapshot->usable_from();
      }
      return true;
    };
    if (!std::ranges::all_of(history.segments(), raise_first_point)) continue;
    if (horizon.lsn() > first->lsn()) first = &horizon;
    if (last.lsn() < first->lsn() || GetRetentionTime(last) < history.horizon_us()) continue;
    *replayable_spans.emplace_back().mutable_before() = *first;
    *replayable_spans.back().mutable_after() = last;
  }
  return replayable_spans;
}

absl::StatusOr<pb::SegmentPlan> PlanSegment(const pb::Catalog& catalog, SegmentId segment_id, Lsn target) {
  const uint64_t target_lsn = target.GetValue();
  const std::vector<Span> spans = ListSpans(catalog);
  const auto span = std::ranges::lower_bound(spans, target_lsn, {}, &Span::end_lsn);
  if (span == spans.end() || span->begin_lsn >= target_lsn ||
      std::cmp_greater_equal(segment_id, catalog.segments_size())) {
    return MakeError(absl::StatusCode::kOutOfRange, "the backup has no log of segment {} at LSN {}", segment_id,
                     target);
  }
  const pb::Catalog::Segment& segment = catalog.segments(static_cast<int>(segment_id));
  pb::SegmentPlan plan;
  plan.set_target_lsn(target_lsn);
  plan.mutable_snapshot()->set_segment(segment_id);
  if (segment.created_lsn() >= target_lsn) return plan;

  const auto snapshot =
      std::find_if(segment.snapshots().rbegin(), segment.snapshots().rend(),
                   [&](const pb::SegmentSnapshot& each) { return CanServe(each, *span, target_lsn); });
  if (snapshot == segment.snapshots().rend()) {
    return MakeError(absl::StatusCode::kOutOfRange, "the backup has no snapshot of segment {} for LSN {}", segment_id,
                     target);
  }
  *plan.mutable_snapshot() = *snapshot;
  for (int index = span->begin_index; index < span->end_index; ++index) {
    const pb::LogRun& run = catalog.log_runs(index);
    if (run.last().lsn() > snapshot->complete_lsn() && run.begin_lsn() < target_lsn) *plan.add_log_runs() = run.run();
  }
  return plan;
}

void VisitRuns(const pb::Catalog& catalog, absl::FunctionRef<void(const pb::SortedRun&)> visit) {
  for (const pb::Catalog* history : ListHistories(catalog)) {
    for (const pb::LogRun& run : history->log_runs()) visit(run.run());
    for (const pb::Catalog::Segment& segment : history->segments()) {
      for (const pb::SegmentSnapshot& snapshot : segment.snapshots()) std::ranges::for_each(snapshot.layers(), visit);
    }
  }
}

}  // namespace hexad::backup
