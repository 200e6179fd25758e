#pragma once

#include <boost/intrusive/list.hpp>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "runtime/system/system_event_loop.h"
#include "tools/bench/connector.h"
#include "tools/bench/pipeline.h"
#include "tools/bench/statistics.h"
#include "tools/bench/violation_log.h"

namespace hexad::bench {

struct LoadWorkerOptions {
  size_t connection_count = 1;
  size_t pipeline_depth = 1;
  uint32_t statements_per_sync = 1;
  // Zero starts an operation whenever a connection can take one.
  double rows_per_second = 0;
  // Otherwise the intervals are exponentially distributed.
  bool has_fixed_intervals = false;
  // If positive, requests wait in the socket and leave this often. That helps where the network limits the packet
  // rate, and elsewhere only adds latency, so it is off by default (journal/decisions/scale.md).
  Duration send_interval{};
  // A connection is abandoned when it and its host have been silent for this long.
  Duration stall_timeout;
  uint64_t seed = 0;
};

struct WorkerStatus {
  size_t ready_connection_count;
  size_t running_operation_count;
  absl::Status permanent_error;
};

// One thread that runs a workload on its connections. The public functions block, and are for one other thread.
// Stop the connector before destroying the worker.
class LoadWorker final : Pipeline::Observer {
 public:
  // Starts connecting.
  LoadWorker(const LoadWorkerOptions& options, std::unique_ptr<Workload> workload, Connector& connector,
             PauseDetector& pause_detector);
  ~LoadWorker() override;

  void StartLoad(TimePoint start_time);
  // Starts no more operations. Each that was due counts as unsent, with its delay so far as its latency.
  void StopLoad();
  // Abandons the running operations, and returns the wrong answers that the worker received.
  ViolationLog CloseConnections();

  WorkerStatus GetStatus();
  // Adds what happened since the previous call to `statistics`.
  void CollectStatistics(Statistics& statistics);

 private:
  using AutoUnlinkHook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  struct Slot final : PollHandler, AutoUnlinkHook {
    explicit Slot(LoadWorker& owner) : worker(owner) {}
    void HandleEvents(uint32_t epoll_events) override;

    LoadWorker& worker;
    std::optional<Pipeline> pipeline;
    size_t host_index = 0;
    uint32_t epoll_events = 0;
    bool is_awaiting_results = false;
    TimePoint last_progress_time;
  };
  using SlotQueue = boost::intrusive::list<Slot, boost::intrusive::constant_time_size<false>>;

  void HandleOutcome(const Operation& operation, Outcome outcome, std::string_view sql_state) override;
  bool HandleRefusedWrite() override;
  void HandleWrongAnswer(std::string_view description) override { violations_.AddViolation("{}", description); }
  void HandlePermanentError(const absl::Status& error) override { permanent_error_.Update(error); }

  void RunOnThread(Task task);
  void RequestConnection(Slot& slot);
  // Brings the slot's epoll registration and queue position up to date, or replaces its connection.
  void UpdateSlot(Slot& slot);
  void CloseConnection(Slot& slot);
  void ReplaceConnection(Slot& slot);
  void DelayNextPoll();
  void StartDueOperations();
  void AdvanceSchedule(uint32_t row_count);
  void CountBacklog(Duration backlog);
  void AbandonStalledConnections();
  void SendCorkedRequests();

  const LoadWorkerOptions options_;
  const std::unique_ptr<Workload> workload_;
  Connector& connector_;
  PauseDetector& pause_detector_;
  SystemEventLoop& loop_;

  // Indexed by operation count: the connections that can accept an operation, least recently used first.
  std::vector<SlotQueue> available_slots_;
  std::deque<Slot> slots_;

  SplitMix random_;
  TimePoint now_;
  bool is_loading_ = false;
  bool is_closed_ = false;
  TimePoint next_start_time_;
  double scheduled_row_count_ = 0;
  double scheduled_operation_count_ = 0;
  // The scheduled times of refused operations. Each is replaced by a new one, whose latency includes the failure.
  std::deque<TimePoint> retry_times_;
  // Of the first 57P03 since the last acknowledged operation.
  std::optional<TimePoint> first_refusal_time_;
  // The slots that have `is_awaiting_results`.
  int64_t busy_slot_count_ = 0;
  EventLoop::TimerId start_timer_ = 0;
  // When that timer last fired.
  TimePoint start_timer_time_;
  EventLoop::TimerId stall_timer_ = 0;
  EventLoop::TimerId send_timer_ = 0;

  Statistics statistics_;
  ViolationLog violations_;
  absl::Status permanent_error_;
};

}  // namespace hexad::bench
