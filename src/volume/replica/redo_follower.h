#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "protocol/append_frame.h"
#include "protocol/server.pb.h"
#include "volume/replica/log_prefetcher.h"
#include "volume/replica/redo_backlog.h"
#include "volume/volume.h"
#include "volume/volume_state.h"

namespace hexad::volume {

// True if a server at `position` has seen every record of a log whose segments end at `segment_lsns`, and no other.
// Only beyond the fault model does a cut void a server's position.
bool HasEveryRecord(const pb::VolumeEpoch& volume_epoch, Lsn position, const std::vector<Lsn>& segment_lsns);

// Restarts the process, if it may, once a cut has voided this server's position. Its open snapshots would otherwise
// read the pages of the opened log from the cache.
void RestartIfPositionIsVoid(VolumeState& state, const pb::VolumeEpoch& volume_epoch);

// The replica's end of the redo stream: attaches to each writer in turn, feeds the listener, and forwards
// the redo to other replicas.
// It belongs to the loop that serves peers, except where a method says otherwise.
class RedoFollower {
 public:
  RedoFollower(VolumeState& state, VolumeListener& listener, RedoBacklog& backlog)
      : state_(state),
        listener_(listener),
        backlog_(backlog),
        detachment_time_(state.environment.GetClock().GetTime()) {}

  // Returns soon after Stop.
  void Run();
  // Thread-safe. Suspends until no call to the listener is running; only ApplyTail's follow.
  void Stop();
  // After Stop: delivers `chunks` and moves to the epoch that `cut` opened. Fails unless they lead exactly to the cut.
  absl::Status ApplyTail(std::string_view chunks, const pb::Cut& cut);

  // Serves another replica until the stream fails.
  absl::Status ForwardRedo(const pb::OpenForwardedStream& request, Channel& channel);

  // Thread-safe. When a commit last arrived, or TimePoint() if this process has not attached yet.
  [[nodiscard]] TimePoint GetLastCommitTime() const { return last_commit_time_; }
  // Thread-safe. The last epoch whose writer this server has seen exit, or 0.
  [[nodiscard]] Epoch GetExitedWriterEpoch() const { return exited_writer_epoch_; }
  // Thread-safe. True if this server has recently dropped its cache, because it was beyond the backlog.
  [[nodiscard]] bool HasColdCache() const;
  // Thread-safe. The time since this replica last had a writer, or since its start. Absent while it has one, and after
  // Stop.
  [[nodiscard]] std::optional<Duration> GetDetachedDuration() const;
  // Thread-safe. True if a cut that this server has crossed voids `lsn`. A forwarder can send a cut that the view
  // lacks.
  [[nodiscard]] bool IsVoidByCrossedCut(Lsn lsn) const;
  // True while a stream of redo is open.
  [[nodiscard]] bool IsAttached() const { return is_attached_ && !is_stopped_; }

 private:
  // One attachment to a writer. The fibers that receive from forwarders share it, and may outlive it.
  struct Attachment {
    // Ends the attachment, unless it has ended.
    void Fail(const absl::Status& cause);
    // Ends the stream from the present forwarder, if any.
    void LeaveForwarder();

    std::unique_ptr<Channel> writer;
    absl::Status status;
    // Empty while the frames come from the writer.
    std::string forwarder_address;
    Channel* forwarder = nullptr;
    // Rises with each change of the source. A frame from an earlier source is discarded.
    uint64_t source_number = 0;

    std::shared_ptr<LogPrefetcher> prefetcher;

    // Notified when `is_report_due` is set, and when the prefetched range changes.
    Event reporter_wakeup;
    bool is_report_due = false;
    uint64_t reported_prefetch_end = 0;
    TimePoint report_time;
    // The position before the last frame, and the time spent on frames since the last report.
    Lsn previous_position;
    Duration apply_duration{};
    TimePoint incomplete_frame_time;
  };

  void CheckForWriterExit(const pb::VolumeRecord& volume);
  absl::Status FollowWriter(const pb::VolumeRecord& volume);
  absl::Status SendReports(Attachment& attachment, Epoch epoch);
  // Returns at `deadline`, or when a whole report is due.
  absl::Status ReportPrefetchedRanges(Attachment& attachment, TimePoint deadline) const;
  absl::Status ReceiveFromWriter(const std::shared_ptr<Attachment>& attachment);
  // These two return once the source has changed from `source_number`; the second also when its stream fails.
  void FollowForwarder(Attachment& attachment, uint64_t source_number);
  void ReceiveFromForwarder(Attachment& attachment, uint64_t source_number, Channel& channel);
  absl::Status HandleFrame(Attachment& attachment, uint64_t source_number, std::string_view payload);
  absl::Status Attach(const pb::ReplicaAttachment& attachment, std::vector<TailIndex::Range> tail);
  // These need `delivery_mutex_`, and change neither the position nor the backlog if they fail.
  absl::Status ApplyFrame(const AppendFrame& frame);
  absl::Status CrossCut(Lsn cut, Lsn opened_lsn);
  void RecordCrossedCut(Lsn last_lsn, Epoch opened_epoch);

  VolumeState& state_;
  VolumeListener& listener_;
  std::atomic<TimePoint> last_commit_time_;
  std::atomic<TimePoint> cold_cache_deadline_ = TimePoint::min();
  std::atomic<Epoch> exited_writer_epoch_ = 0;
  std::atomic<bool> is_stopped_ = false;
  // Held while the position changes.
  FiberMutex delivery_mutex_;
  RedoBacklog& backlog_;
  size_t forwarded_stream_count_ = 0;
  std::atomic<bool> is_attached_ = false;
  std::atomic<TimePoint> detachment_time_;
  mutable std::mutex crossed_cuts_mutex_;
  // Only `cuts` is used. It omits those that an attachment skipped, which the view has.
  pb::VolumeEpoch crossed_cuts_;

  // The chunks of a transaction whose end has not arrived.
  std::string incomplete_chunks_;
  // Reused between frames.
  std::deque<std::string> decompression_buffers_;
  std::vector<RedoRecord> records_;
};

}  // namespace hexad::volume
