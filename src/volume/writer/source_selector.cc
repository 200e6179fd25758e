#include "volume/writer/source_selector.h"

#include <algorithm>
#include <ranges>

#include "runtime/injected_bug.h"
#include "runtime/probe.h"

namespace hexad::volume {
namespace {

constexpr int kLagSampleCount = 64;
// One long stall says little about the next second.
constexpr Duration kMaxLagSample = 100ms;
// A source is slow if its lag exceeds the fastest source's by half, and by this.
constexpr Duration kLagTolerance = 2ms;
// A source that is this far behind a subscriber, which the writer must be feeding, is replaced within its term.
constexpr Duration kMaxSourceStall = 150ms;
// Every source of a distant site is slow, so each replacement doubles the term, this many times.
constexpr int kMaxDoublingCount = 5;

}  // namespace

void SourceSelector::Update(TimePoint now, std::span<const Candidate> candidates) {
  std::erase_if(averages_, [&](const auto& entry) {
    return std::ranges::count(candidates, entry.second.node, &Candidate::node) == 0;
  });
  std::erase_if(sites_, [&](const auto& entry) { return !averages_.contains(entry.second.source->index); });
  for (const Candidate& candidate : candidates) {
    Average& average = averages_.try_emplace(candidate.node->index, Average{candidate.node}).first->second;
    average.lag += (std::min(candidate.lag, kMaxLagSample) - average.lag) / kLagSampleCount;
  }
  // A distributor's bursts would share its link with the forwarded batches.
  for (const bool is_distributor : {false, true}) {
    for (const Candidate& candidate : candidates) {
      if (candidate.is_distributor == is_distributor)
        sites_.try_emplace(candidate.node->site, Site{candidate.node, now});
    }
  }
  if (IsBugInjected("slow_source_is_kept")) return;
  ReplaceStalledSources(now, candidates);
  ReplaceSlowSources(now);
}

void SourceSelector::ReplaceStalledSources(TimePoint now, std::span<const Candidate> candidates) {
  for (auto& [name, site] : sites_) {
    const Candidate& source = *std::ranges::find(candidates, site.source, &Candidate::node);
    const Candidate* best = &source;
    for (const Candidate& other : candidates) {
      if (other.node->site == name && other.lag < best->lag) best = &other;
    }
    if (source.lag - best->lag < kMaxSourceStall) continue;
    RecordProbe("volume.stalled_source_replaced");
    site = {best->node, now, site.replacement_count};
  }
}

void SourceSelector::ReplaceSlowSources(TimePoint now) {
  const auto get_lag = [this](const Node* node) { return averages_.at(node->index).lag; };
  Duration min_lag = kMaxLagSample;
  for (const Site& site : sites_ | std::views::values) min_lag = std::min(min_lag, get_lag(site.source));
  for (auto& [name, site] : sites_) {
    const Duration term = min_term_ * (1 << site.replacement_count);
    if (now - site.start_time < term) continue;
    if (get_lag(site.source) <= min_lag * 3 / 2 + kLagTolerance) {
      if (now - site.start_time >= 2 * term) site.replacement_count = 0;
      continue;
    }
    // The others lag at least as much as their source, so only their order means anything.
    const Node* best = nullptr;
    for (const Average& other : averages_ | std::views::values) {
      if (other.node->site != name || other.node == site.source) continue;
      if (best == nullptr || other.lag < get_lag(best)) best = other.node;
    }
    if (best == nullptr) continue;
    RecordProbe("volume.slow_source_replaced");
    site = {best, now, std::min(site.replacement_count + 1, kMaxDoublingCount)};
  }
}

const Node* SourceSelector::GetSource(const std::string& site) const {
  const auto entry = sites_.find(site);
  return entry == sites_.end() ? nullptr : entry->second.source;
}

}  // namespace hexad::volume
