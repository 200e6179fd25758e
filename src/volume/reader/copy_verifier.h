#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "protocol/server.pb.h"
#include "volume/volume_state.h"

namespace hexad::volume {

// In pb::VerifyReply::next_page_indexes, a segment that has been compared.
inline constexpr PageIndex kEndOfSegment = UINT32_MAX;

// The first damage that each node has reported, by the node's name.
using DamageReports = std::map<std::string, std::string>;
// Of a verification that has found nothing but damaged files. No data is lost, as the nodes repair those.
inline constexpr absl::StatusCode kDamagedFilesCode = absl::StatusCode::kInternal;

// Their member indexes.
std::vector<size_t> ListFullVoters(const Route& route);

// Suspends until the segments' copies alone can serve the durable `lsn`. Returns false at `deadline`.
bool WaitUntilReadable(const VolumeState& state, Lsn lsn, TimePoint deadline);

// Compares every page of every full voter, on all nodes at once, and waits a while for copies that are behind or under
// repair. Then has those nodes check their other files. Adds the damage that either finds to `damage_reports`. Returns
// DataLoss naming the first difference, or Cancelled once `is_interrupted` returns true. Suspends.
//
// `progress` is empty, or else was left by an earlier call, on any server, whose pages are then skipped. It describes
// the pages compared so far at every suspension. The nodes repeat the damage that they reported to earlier calls with
// the same nonzero `run_id`.
//
// `acquire_snapshot` returns the durable LSN, and holds it in place of its previous result. It is called once, and
// again whenever the snapshot expires. All copies of one page are always compared at the same snapshot.
absl::Status CompareCopies(VolumeState& state, uint64_t run_id, const std::function<Lsn()>& acquire_snapshot,
                           const std::function<bool()>& is_interrupted, pb::VerifyReply& progress,
                           DamageReports& damage_reports);

// OK if `damage_reports` is empty, and otherwise kDamagedFilesCode.
absl::Status SummarizeDamage(const DamageReports& damage_reports);

}  // namespace hexad::volume
