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

void TrimCatalog(int64_t time_us, pb::Catalog& catalog) {
  uint64_t replay_start = UINT64_MAX;
  for (pb::Catalog::Segment& segment : *catalog.mutable_segments()) {
    RemovePrefix(*segment.mutable_snapshots(),
                 [time_us](const auto&, const auto& next) { return next.usable_from().time_us() <= time_us; });
    for (const pb::SegmentSnapshot& snapshot : segment.snapshots()) {
      replay_start = std::min(replay_start, snapshot.complete_lsn());
    }
  }
  RemovePrefix(*catalog.mutable_log_runs(), [&](const pb::LogRun& run, const pb::LogRun& next) {
    return run.last().lsn() <= replay_start && next.first().time_us() <= time_us;
  });
  RemovePrefix(*catalog.mutable_untimed_spans(), [&](const pb::UntimedSpan& span, const auto&) {
    return span.after().lsn() <= catalog.log_runs(0).begin_lsn();
  });
  RemovePrefix(*catalog.mutable_user_sets(),
               [&](const auto&, const pb::UserSet& next) { return next.lsn() <= catalog.log_runs(0).begin_lsn(); });
}

// Keeps the newest log run. A segment's last snapshot makes way for an empty one that serves no target.
void DropLostRun(uint64_t id, pb::Catalog& catalog) {
  const auto is_lost = [id](const pb::SortedRun& run) { return run.id() == id; };
  auto& runs = *catalog.mutable_log_runs();
  const auto run = std::ranges::find_if(runs.begin(), runs.end() - 1, is_lost, &pb::LogRun::run);
  if (run != runs.end() - 1) runs.erase(run);
  for (pb::Catalog::Segment& segment : *catalog.mutable_segments()) {
    auto& snapshots = *segment.mutable_snapshots();
    const SegmentId segment_id = snapshots[0].segment();
    snapshots.erase(
        std::remove_if(snapshots.begin(), snapshots.end(),
                       [&](const auto& snapshot) { return std::ranges::any_of(snapshot.layers(), is_lost); }),
        snapshots.end());
    if (snapshots.empty()) snapshots.Add()->set_segment(segment_id);
  }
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

const pb::LogPoint& GetHead(const pb::Catalog& catalog) {
  return catalog.log_runs().empty() ? pb::LogPoint::default_instance() : catalog.log_runs().rbegin()->last();
}

Lsn GetContiguousStart(const pb::Catalog& catalog) {
  const std::vector<Span> spans = ListSpans(catalog);
  return Lsn::FromValue(spans.empty() ? 0 : spans.back().begin_lsn);
}

absl::Status ApplyLogObject(const pb::ObjectHeader& header, pb::Catalog& catalog) {
  const pb::LogEntry& entry = header.log_entry();
  const uint64_t previous_lsn = GetHead(catalog).lsn();
  const int segment_count = std::max(catalog.segments_size(), entry.segment_log_bytes_size());
  if (entry.previous_id() != catalog.log_id() || entry.log_run().begin_lsn() < previous_lsn ||
      entry.log_run().last().lsn() <= entry.log_run().begin_lsn() ||
      std::ranges::any_of(entry.snapshots(), [&](const pb::SegmentSnapshot& snapshot) {
        return std::cmp_greater_equal(snapshot.segment(), segment_count);
      })) {
    return MakeError(absl::StatusCode::kDataLoss, "the backup object {} belongs to another history of the volume",
                     FormatLogName(catalog.log_number() + 1));
  }
  catalog.set_log_number(catalog.log_number() + 1);
  catalog.set_log_id(header.id());
  *catalog.add_log_runs() = entry.log_run();
  if (entry.has_untimed_span()) *catalog.add_untimed_spans() = entry.untimed_span();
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
  if (entry.trim_time_us() != 0) TrimCatalog(std::min(entry.trim_time_us(), catalog.horizon_us()), catalog);
  catalog.set_retention_us(entry.retention_us());
  catalog.set_horizon_us(std::max(catalog.horizon_us(), entry.horizon_us()));
  return absl::OkStatus();
}

std::vector<RestorableRange> ListRestorableRanges(const pb::Catalog& catalog) {
  std::vector<RestorableRange> ranges;
  for (const Span& span : ListSpans(catalog)) {
    RestorableRange range{catalog.log_runs(span.begin_index).first(), catalog.log_runs(span.end_index - 1).last()};
    const auto raise_first_point = [&](const pb::Catalog::Segment& segment) {
      if (segment.created_lsn() >= span.end_lsn) return true;
      const auto snapshot = std::ranges::find_if(
          segment.snapshots(), [&](const pb::SegmentSnapshot& each) { return CanServe(each, span, span.end_lsn); });
      if (snapshot == segment.snapshots().end()) return false;
      // The empty snapshot serves every point after the segment's creation, and earlier ones need none.
      if (snapshot->complete_lsn() != segment.created_lsn() && snapshot->usable_from().lsn() > range.first.lsn()) {
        range.first = snapshot->usable_from();
      }
      return true;
    };
    if (!std::ranges::all_of(catalog.segments(), raise_first_point)) continue;
    for (const pb::UntimedSpan& untimed : catalog.untimed_spans()) {
      if (untimed.after().lsn() <= range.first.lsn() || untimed.before().lsn() >= range.last.lsn()) continue;
      ranges.push_back({std::exchange(range.first, untimed.after()), untimed.before()});
    }
    ranges.push_back(std::move(range));
  }
  std::erase_if(ranges, [&](const RestorableRange& range) {
    return range.last.lsn() < range.first.lsn() || range.last.time_us() < catalog.horizon_us();
  });
  for (RestorableRange& range : ranges) range.first.set_time_us(std::max(range.first.time_us(), catalog.horizon_us()));
  return ranges;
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
  for (const pb::LogRun& run : catalog.log_runs()) visit(run.run());
  for (const pb::Catalog::Segment& segment : catalog.segments()) {
    for (const pb::SegmentSnapshot& snapshot : segment.snapshots()) std::ranges::for_each(snapshot.layers(), visit);
  }
}

}  // namespace hexad::backup
