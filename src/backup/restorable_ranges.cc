#include "backup/restorable_ranges.h"

#include <algorithm>

namespace hexad::backup {
namespace {

// Appends what remains of `range` without the `spans` that `is_excluded` selects.
void SplitRange(RestorableRange range, const google::protobuf::RepeatedPtrField<pb::LogSpan>& spans,
                absl::FunctionRef<bool(const pb::LogSpan&)> is_excluded, std::vector<RestorableRange>& ranges) {
  const auto add_range = [&](const pb::LogPoint& last) {
    if (range.first.lsn() <= last.lsn() && range.first.time_us() != 0 && last.time_us() != 0) {
      ranges.push_back({range.first, last, range.history_id});
    }
  };
  for (const pb::LogSpan& span : spans) {
    if (span.after().lsn() <= range.first.lsn() || span.before().lsn() >= range.last.lsn() || !is_excluded(span))
      continue;
    add_range(span.before());
    range.first = span.after();
  }
  add_range(range.last);
}

// Merges the results. Intervals that only touch overlap if `includes_touching`.
template <typename Value>
std::vector<std::pair<Value, Value>> ListOverlaps(std::span<const RestorableRange> ranges,
                                                  Value (pb::LogPoint::*get_value)() const, bool includes_touching) {
  std::vector<std::pair<Value, Value>> intervals;
  for (const RestorableRange& range : ranges)
    intervals.emplace_back((range.first.*get_value)(), (range.last.*get_value)());
  std::ranges::sort(intervals);
  std::vector<std::pair<Value, Value>> overlaps;
  for (size_t index = 1; index < intervals.size(); ++index) {
    auto& [first, last] = intervals[index];
    const Value previous_last = intervals[index - 1].second;
    if (first < previous_last || (includes_touching && first == previous_last)) {
      if (overlaps.empty() || overlaps.back().second < first) overlaps.emplace_back(first, first);
      overlaps.back().second = std::max(overlaps.back().second, std::min(last, previous_last));
    }
    last = std::max(last, previous_last);
  }
  return overlaps;
}

}  // namespace

std::vector<RestorableRange> ListReplayableRanges(const pb::Catalog& catalog) {
  std::vector<RestorableRange> ranges;
  for (const pb::Catalog* history : ListHistories(catalog)) {
    for (const pb::LogSpan& span : ListReplayableSpans(*history)) {
      ranges.push_back({span.before(), span.after(), history->history_id()});
    }
  }
  return ranges;
}

std::vector<RestorableRange> ListRestorableRanges(const pb::Catalog& catalog) {
  std::vector<RestorableRange> timed_ranges;
  for (const RestorableRange& range : ListReplayableRanges(catalog)) {
    SplitRange(
        range, FindHistory(catalog, range.history_id).untimed_spans(), [](const auto&) { return true; }, timed_ranges);
  }
  if (ListTimeOverlaps(timed_ranges).empty()) return timed_ranges;
  // If another range has commits during an idle span, a clock has jumped over those times.
  std::vector<RestorableRange> ranges;
  for (const RestorableRange& range : timed_ranges) {
    const auto is_clock_jump = [&](const pb::LogSpan& span) {
      return std::ranges::any_of(timed_ranges, [&](const RestorableRange& other) {
        return &other != &range && other.first.time_us() < span.after().time_us() &&
               other.last.time_us() > span.before().time_us();
      });
    };
    SplitRange(range, FindHistory(catalog, range.history_id).idle_spans(), is_clock_jump, ranges);
  }
  return ranges;
}

std::vector<std::pair<int64_t, int64_t>> ListTimeOverlaps(std::span<const RestorableRange> ranges) {
  // Before format version 4, the points on both sides of a gap could get the same time.
  return ListOverlaps(ranges, &pb::LogPoint::time_us, /*includes_touching=*/false);
}

std::vector<std::pair<uint64_t, uint64_t>> ListLsnOverlaps(std::span<const RestorableRange> ranges) {
  return ListOverlaps(ranges, &pb::LogPoint::lsn, /*includes_touching=*/true);
}

}  // namespace hexad::backup
