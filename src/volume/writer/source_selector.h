#pragma once

#include <map>
#include <span>
#include <string>

#include "volume/topology.h"

namespace hexad::volume {

// Chooses the log node of each site that forwards the log to the others. A slow one delays its whole site, so it is
// replaced. Not thread-safe.
class SourceSelector {
 public:
  // A voter that answers.
  struct Candidate {
    const Node* node;
    bool is_distributor;
    // The age of the oldest batch that it has not acknowledged, or zero.
    Duration lag;
  };

  // A source keeps its role for at least `min_term`, unless it stalls.
  explicit SourceSelector(Duration min_term) : min_term_(min_term) {}

  // Call every few milliseconds while batches are pending, and without candidates while the log is not forwarded.
  void Update(TimePoint now, std::span<const Candidate> candidates);
  // Null if the site has no candidate.
  [[nodiscard]] const Node* GetSource(const std::string& site) const;

 private:
  struct Average {
    const Node* node;
    Duration lag{};
  };
  struct Site {
    const Node* source = nullptr;
    TimePoint start_time;
    // Since a source was last fast for a whole term.
    int replacement_count = 0;
  };

  void ReplaceStalledSources(TimePoint now, std::span<const Candidate> candidates);
  void ReplaceSlowSources(TimePoint now);

  const Duration min_term_;
  std::map<std::string, Site> sites_;
  // The candidates' moving averages, by Node::index.
  std::map<size_t, Average> averages_;
};

}  // namespace hexad::volume
