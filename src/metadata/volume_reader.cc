#include "metadata/volume_reader.h"

#include <utility>

#include "metadata/history.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::metadata {
namespace {

// Shorter than a restore of etcd, which includes an election.
constexpr Duration kMaxContinuousReadInterval = 1s;

}  // namespace

absl::StatusOr<VolumeView> VolumeReader::ReadChanges(Revision known_revision, const pb::MetadataHistory& known_history,
                                                     TimePoint deadline) {
  const std::optional<TimePoint> previous_read_time = std::exchange(last_read_time_, std::nullopt);
  // While etcd is behind, this read fails, and is cheaper than that of every record.
  absl::StatusOr<VolumeView> view = store_.ReadVolume(known_revision, deadline);
  if (absl::IsOutOfRange(view.status())) suspect_revision_ = known_revision;
  if (!view.ok()) return view;
  // etcd may also have passed `known_revision` again between two reads. Each change after a restore is in a new term.
  const bool is_continuous = previous_read_time && GetTime() - *previous_read_time <= kMaxContinuousReadInterval;
  if (!is_continuous && known_revision != 0 &&
      GetNewestPosition(view->history).term_id() != GetNewestPosition(known_history).term_id()) {
    suspect_revision_ = known_revision;
  }
  if (suspect_revision_ == known_revision) {
    RecordProbe("metadata.full_read");
    HEXAD_ASSIGN_OR_RETURN(view, store_.ReadVolume(0, deadline));
    if (view->revision < known_revision) return absl::UnavailableError("etcd's revision fell between two reads");
  }
  last_read_time_ = GetTime();
  return view;
}

}  // namespace hexad::metadata
