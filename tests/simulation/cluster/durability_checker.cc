#include "simulation/cluster/durability_checker.h"

#include <algorithm>
#include <array>

#include "runtime/check.h"

namespace hexad::simulation {
namespace {

// A marker may be split between two writes, and its ends may match the bytes that it replaces, so either of two
// inner parts counts.
bool ContainsMarker(std::string_view data, std::string_view marker) {
  return std::ranges::any_of(std::array{marker.substr(4, 10), marker.substr(18, 10)},
                             [&](std::string_view part) { return data.find(part) != std::string_view::npos; });
}

}  // namespace

void DurabilityChecker::WatchDisk(Machine& machine) {
  machine.GetDisk().SetSyncObserver([this, &machine](std::string_view data) {
    for (auto& [client_index, commit] : commits_) {
      if (std::ranges::count(commit.machines, &machine) == 0 && ContainsMarker(data, commit.marker)) {
        commit.machines.push_back(&machine);
      }
    }
  });
}

void DurabilityChecker::TrackMarker(size_t client_index, std::string_view marker) {
  commits_[client_index] = {std::string(marker), {}};
}

absl::Status DurabilityChecker::CheckMarker(size_t client_index) {
  // The arithmetic of protocol/quorum.h is repeated here, so that a defect in it is detected.
  const auto commit = commits_.extract(client_index);
  std::map<std::string, int> site_counts;
  int vote_count = 0;
  std::string names;
  for (const Machine* machine : commit.mapped().machines) {
    vote_count += ++site_counts[machine->site] <= 2 ? 1 : 0;
    names += " " + machine->name;
  }
  return vote_count >= 4 ? absl::OkStatus()
                         : MakeError(absl::StatusCode::kDataLoss, "an acknowledged commit is synced only on:{}", names);
}

}  // namespace hexad::simulation
