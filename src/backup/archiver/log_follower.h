#pragma once

#include <deque>
#include <optional>
#include <string>

#include "backup/archiver/log_spool.h"
#include "backup/cluster_view.h"
#include "rpc/rpc_client.h"
#include "volume/replica/log_service.pb.h"

namespace hexad::backup {

// Fills the spool from a server's stream of durable redo, preferably that of a replica in its own site. It skips redo
// only if no server that answers has it. It belongs to the loop that constructs it.
class LogFollower {
 public:
  LogFollower(Environment& environment, const ArchiverOptions& options, const ClusterView& view, LogSpool& spool);

  [[noreturn]] void Run();
  // The backup has the log up to `lsn`.
  void SkipTo(Lsn lsn) { archived_lsn_ = lsn; }
  // The cluster has been rolled back. Empties the spool, and continues at the newest redo. Suspends until Run has.
  void Reset();
  // The backup is about to get a gap. If the stream has ended, the next one starts at the newest redo, without waiting
  // for a server that has older redo.
  void AcceptGap() {
    if (!status_.ok()) gap_time_ = TimePoint::min();
  }
  // The end of the newest piece, or where the stream has begun.
  [[nodiscard]] Lsn GetPosition() const { return position_; }
  // The newest position of any server. Suspends.
  std::optional<pb::LogPosition> FetchPosition(bool needs_segment_lsns);
  // Why it gets no redo. OK while it does.
  [[nodiscard]] const absl::Status& GetStatus() const { return status_; }

 private:
  struct Source {
    const LogServer* server;
    pb::LogPosition position;
  };

  // The servers that answer, of the newest epoch only, and not of another history.
  std::vector<Source> QueryServers(const pb::LogPositionRequest& request);
  // Has the writer make a commit whenever there has been none for a write period.
  [[noreturn]] void RequestCommitsForever();
  // Has the writer retain the redo after `position_`, which a slow replica or archiver would otherwise lose.
  [[noreturn]] void ReportProgressForever();
  void CrossKnownCuts();
  absl::Status FollowServer();
  // Until the stream fails or the spool is full, or until a replica can replace the writer as the source.
  absl::Status ReceiveRedo(Channel& channel, bool is_writer);
  bool CanResumeFromReplica();
  absl::Status HandleFrame(std::string_view payload, std::string& incomplete_chunks);
  void AppendPiece(Lsn end, std::string_view chunks);

  Environment& environment_;
  const ArchiverOptions& options_;
  const ClusterView& view_;
  LogSpool& spool_;
  // One for each of `options_.servers`.
  std::deque<RpcClient> clients_;
  Lsn position_;
  Lsn archived_lsn_;
  bool is_reset_pending_ = false;
  TimePoint progress_time_;
  // Since when servers have answered, and none has had the redo after `position_`.
  std::optional<TimePoint> gap_time_;
  absl::Status status_;
};

}  // namespace hexad::backup
