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

// The arithmetic of protocol/quorum.h is repeated here, so that a defect in it is detected.
bool HasWriteQuorum(const pb::Membership& membership, std::set<std::string> uncounted_nodes) {
  std::map<std::string, int> site_counts;
  int vote_count = 0;
  for (const pb::Copy& voter : membership.voters()) {
    vote_count += uncounted_nodes.erase(voter.node()) > 0 && ++site_counts[voter.site()] <= 2 ? 1 : 0;
  }
  return vote_count >= 4;
}

}  // namespace

void DurabilityChecker::WatchDisk(Machine& machine) {
  machine.GetDisk().SetSyncObserver([this, &machine](std::string_view data) {
    distribution_checker_.CheckSyncedData(machine, data);
    for (auto& [client_index, commit] : commits_) {
      if (!commit.nodes.contains(machine.name) && ContainsMarker(data, commit.marker)) {
        commit.nodes.insert(machine.name);
      }
    }
  });
}

void DurabilityChecker::RecordAppend(const RedoTransaction& transaction) {
  std::string_view operations = transaction.GetOperations();
  for (const RedoTransaction::Entry& entry : transaction.GetEntries()) {
    for (auto& [client_index, commit] : commits_) {
      // Only the first append with a marker is its commit. A later one has moved the row.
      if (!commit.is_appended && ContainsMarker(operations.substr(0, entry.operation_bytes), commit.marker)) {
        commit.segments.insert(entry.page.segment);
      }
    }
    operations.remove_prefix(entry.operation_bytes);
  }
  for (auto& [client_index, commit] : commits_) {
    commit.is_appended = !commit.segments.empty();
  }
}

void DurabilityChecker::TrackMarker(size_t client_index, std::string_view marker) {
  commits_[client_index] = {.marker = std::string(marker)};
}

metadata::VolumeView DurabilityChecker::ReadView() const {
  metadata::VolumeView view = store_.ReadVolume(0, kNoDeadline).value();
  if (!view.volume) return saved_view_;
  return view;
}

absl::Status DurabilityChecker::CheckMarker(size_t client_index) {
  const TrackedCommit commit = std::move(commits_.extract(client_index).mapped());
  HEXAD_CHECK(commit.is_appended, "a commit's redo does not contain its marker");
  const metadata::VolumeView view = ReadView();
  HEXAD_CHECK(view.volume.has_value(), "etcd has lost the volume without a call of SaveMemberships");
  if (view.log_membership && HasWriteQuorum(*view.log_membership, commit.nodes)) return absl::OkStatus();
  for (const SegmentId segment : commit.segments) {
    if (!HasWriteQuorum(view.memberships.at(segment), commit.nodes)) {
      return MakeError(absl::StatusCode::kDataLoss,
                       "an acknowledged commit has no write quorum in segment {}: it is synced on [{}]", segment,
                       fmt::join(commit.nodes, " "));
    }
  }
  return absl::OkStatus();
}

}  // namespace hexad::simulation
