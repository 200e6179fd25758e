#include "tools/bench/load_worker.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <algorithm>
#include <future>
#include <random>
#include <set>
#include <utility>

#include "runtime/polling_hints.h"

namespace hexad::bench {
namespace {

constexpr Duration kStallCheckPeriod = 250ms;
// Bounds how often threads write a host's shared response time.
constexpr Duration kResponseTimeResolution = 10ms;
// At high rates, operations start in groups, to save wake-ups. The delay counts in their latency.
constexpr Duration kMinStartTimerInterval = 400us;
// With many transactions in flight, the thread wakes only at intervals, which also count in the latency. They are a few
// percent of it, because latency is the number in flight divided by the rate.
constexpr int64_t kMinBusySlotCountForPollDelay = 32;
constexpr Duration kPollDelayPerBusySlot = 4us;
constexpr Duration kMaxPollDelay = 1ms;
// A refusal that lasts this long may come from a writer that is cut off, so the other hosts are tried.
constexpr Duration kRefusalTimeout = 1s;
constexpr int64_t kMaxBacklogStepCount = 10'000;

// A failure only leaves the requests uncombined, as on a Unix socket.
void EnableTcpOption(int socket, int option) {
  const int is_enabled = 1;
  setsockopt(socket, IPPROTO_TCP, option, &is_enabled, sizeof is_enabled);
}

}  // namespace

LoadWorker::LoadWorker(const LoadWorkerOptions& options, std::unique_ptr<Workload> workload, Connector& connector,
                       PauseDetector& pause_detector)
    : options_(options),
      workload_(std::move(workload)),
      connector_(connector),
      pause_detector_(pause_detector),
      loop_(*new SystemEventLoop("bench", /*max_spin_duration=*/0ns)),
      available_slots_(options.pipeline_depth),
      random_(options.seed) {
  RunOnThread([this] {
    for (size_t index = 0; index < options_.connection_count; ++index) {
      RequestConnection(slots_.emplace_back(*this));
    }
    AbandonStalledConnections();
    if (options_.send_interval > 0ns) {
      SendCorkedRequests();
    }
  });
}

LoadWorker::~LoadWorker() { CloseConnections(); }

void LoadWorker::RunOnThread(Task task) {
  std::packaged_task<void()> packaged_task(std::move(task));
  const std::future<void> finished = packaged_task.get_future();
  loop_.Post([this, packaged_task = std::move(packaged_task)]() mutable {
    now_ = loop_.GetClock().GetTime();
    packaged_task();
  });
  finished.wait();
}

void LoadWorker::StartLoad(TimePoint start_time) {
  RunOnThread([&] {
    is_loading_ = true;
    next_start_time_ = start_time;
    StartDueOperations();
  });
}

void LoadWorker::StopLoad() {
  RunOnThread([this] {
    is_loading_ = false;
    for (const TimePoint scheduled_time : std::exchange(retry_times_, {})) {
      ++statistics_.unsent_count;
      statistics_.latencies.AddSample(now_ - scheduled_time);
    }
    if (options_.rows_per_second > 0 && next_start_time_ <= now_) {
      CountBacklog(now_ - next_start_time_);
    }
  });
}

void LoadWorker::CountBacklog(Duration backlog) {
  // Under overload the backlog is too long to draw one operation at a time, so its mean density stands in for it.
  const double mean_row_count = std::max(scheduled_row_count_ / std::max(scheduled_operation_count_, 1.0), 1.0);
  const auto count = static_cast<int64_t>(backlog / 1.0s * options_.rows_per_second / mean_row_count) + 1;
  const int64_t step_count = std::min(count, kMaxBacklogStepCount);
  for (int64_t step = 0; step < step_count; ++step) {
    statistics_.latencies.AddSample(backlog * (step + 1) / step_count, (count + step) / step_count);
  }
  statistics_.unsent_count += count;
}

ViolationLog LoadWorker::CloseConnections() {
  RunOnThread([this] {
    is_loading_ = false;
    is_closed_ = true;
    loop_.CancelTimer(start_timer_);
    loop_.CancelTimer(stall_timer_);
    loop_.CancelTimer(send_timer_);
    for (Slot& slot : slots_) {
      CloseConnection(slot);
    }
  });
  return violations_;
}

WorkerStatus LoadWorker::GetStatus() {
  WorkerStatus status{};
  RunOnThread([&] {
    status.permanent_error = permanent_error_;
    for (const Slot& slot : slots_) {
      status.ready_connection_count += slot.is_linked() ? 1 : 0;
      status.running_operation_count += slot.pipeline.has_value() ? slot.pipeline->GetOperationCount() : 0;
    }
  });
  return status;
}

void LoadWorker::CollectStatistics(Statistics& statistics) {
  RunOnThread([&] { statistics.MergeStatistics(std::exchange(statistics_, {})); });
}

void LoadWorker::HandleOutcome(const Operation& operation, Outcome outcome, std::string_view sql_state) {
  if (!sql_state.empty()) {
    ++statistics_.error_counts[std::string(sql_state)];
  }
  switch (outcome) {
    case Outcome::kAcknowledged: {
      const TimePoint now = loop_.GetClock().GetTime();
      first_refusal_time_.reset();
      ++statistics_.acknowledged_count;
      statistics_.row_count += operation.row_count;
      statistics_.latencies.AddSample(now - operation.scheduled_time);
      statistics_.RecordPause(pause_detector_.RecordProgress(now));
      break;
    }
    case Outcome::kRefused:
      ++statistics_.refused_count;
      retry_times_.push_back(operation.scheduled_time);
      break;
    case Outcome::kUnknown:
      ++statistics_.unknown_count;
      break;
  }
}

bool LoadWorker::HandleRefusedWrite() {
  first_refusal_time_ = first_refusal_time_.value_or(now_);
  return connector_.GetHostCount() > 1 && now_ - *first_refusal_time_ >= kRefusalTimeout;
}

void LoadWorker::Slot::HandleEvents(uint32_t /*epoll_events*/) {
  // An earlier event of the same batch may have closed the connection.
  if (!pipeline.has_value()) {
    return;
  }
  worker.now_ = last_progress_time = worker.loop_.GetClock().GetTime();
  std::atomic<TimePoint>& response_time = worker.connector_.GetLastResponseTime(host_index);
  if (last_progress_time - response_time.load(std::memory_order_relaxed) > kResponseTimeResolution) {
    response_time.store(last_progress_time, std::memory_order_relaxed);
  }
  pipeline->HandleSocketEvent();
  worker.UpdateSlot(*this);
  worker.DelayNextPoll();
  worker.StartDueOperations();
}

void LoadWorker::DelayNextPoll() {
  // Between the statements of an interactive transaction, a delay would prolong its locks.
  if (options_.statements_per_sync == 1 || busy_slot_count_ < kMinBusySlotCountForPollDelay) return;
  if (now_ < GetPollDelayEnd()) return;
  DelayPollingUntil(now_ + std::min(kMaxPollDelay, busy_slot_count_ * kPollDelayPerBusySlot));
}

void LoadWorker::RequestConnection(Slot& slot) {
  connector_.RequestConnection([this, &slot](PostgresConnection connection, size_t host_index) {
    loop_.Post([this, &slot, connection = std::move(connection), host_index]() mutable {
      if (is_closed_) {
        return;
      }
      if (options_.send_interval > 0ns) {
        EnableTcpOption(PQsocket(connection.get()), TCP_CORK);
      }
      slot.host_index = host_index;
      slot.last_progress_time = loop_.GetClock().GetTime();
      slot.pipeline.emplace(std::move(connection), *workload_, static_cast<Observer&>(*this),
                            options_.statements_per_sync);
      UpdateSlot(slot);
    });
  });
}

void LoadWorker::UpdateSlot(Slot& slot) {
  const Pipeline& pipeline = *slot.pipeline;
  if (pipeline.IsUnusable() || pipeline.GetSocket() < 0) {
    ReplaceConnection(slot);
    return;
  }
  const uint32_t epoll_events = pipeline.HasUnsentBytes() ? EPOLLIN | EPOLLOUT : EPOLLIN;
  if (slot.epoll_events == 0) {
    loop_.AddDescriptor(pipeline.GetSocket(), epoll_events, &slot);
  } else if (slot.epoll_events != epoll_events) {
    loop_.ModifyDescriptor(pipeline.GetSocket(), epoll_events, &slot);
  }
  slot.epoll_events = epoll_events;
  busy_slot_count_ -= std::exchange(slot.is_awaiting_results, pipeline.IsAwaitingResults()) ? 1 : 0;
  busy_slot_count_ += slot.is_awaiting_results ? 1 : 0;

  slot.unlink();
  if (pipeline.CanAcceptOperation() && pipeline.GetOperationCount() < options_.pipeline_depth) {
    available_slots_[pipeline.GetOperationCount()].push_back(slot);
  }
}

void LoadWorker::CloseConnection(Slot& slot) {
  // A socket that libpq closed has left the epoll set already.
  if (std::exchange(slot.epoll_events, 0) != 0 && slot.pipeline->GetSocket() >= 0) {
    loop_.RemoveDescriptor(slot.pipeline->GetSocket());
  }
  busy_slot_count_ -= std::exchange(slot.is_awaiting_results, false) ? 1 : 0;
  slot.unlink();
  slot.pipeline.reset();
}

void LoadWorker::ReplaceConnection(Slot& slot) {
  ++statistics_.lost_connection_count;
  CloseConnection(slot);
  connector_.ReportFailedHost(slot.host_index);
  RequestConnection(slot);
}

void LoadWorker::StartDueOperations() {
  const bool is_open_loop = options_.rows_per_second > 0;
  while (is_loading_) {
    const auto queue = std::ranges::find_if_not(available_slots_, [](const SlotQueue& slots) { return slots.empty(); });
    if (queue == available_slots_.end()) {
      return;
    }
    if (retry_times_.empty() && is_open_loop && next_start_time_ > now_) {
      if (start_timer_ == 0) {
        const TimePoint deadline =
            std::max({next_start_time_, start_timer_time_ + kMinStartTimerInterval, GetPollDelayEnd()});
        start_timer_ = loop_.StartTimer(deadline, [this] {
          start_timer_ = 0;
          now_ = start_timer_time_ = loop_.GetClock().GetTime();
          DelayNextPoll();
          StartDueOperations();
        });
      }
      return;
    }

    Operation operation = workload_->CreateOperation();
    if (!retry_times_.empty()) {
      operation.scheduled_time = retry_times_.front();
      retry_times_.pop_front();
    } else if (is_open_loop) {
      operation.scheduled_time = next_start_time_;
      AdvanceSchedule(operation.row_count);
    } else {
      operation.scheduled_time = now_;
    }
    Slot& slot = queue->front();
    if (!slot.pipeline->IsAwaitingResults()) {
      slot.last_progress_time = now_;
    }
    slot.pipeline->StartOperation(std::move(operation));
    UpdateSlot(slot);
  }
}

void LoadWorker::AdvanceSchedule(uint32_t row_count) {
  scheduled_row_count_ += row_count;
  ++scheduled_operation_count_;
  const double scale = options_.has_fixed_intervals ? 1 : std::exponential_distribution()(random_);
  next_start_time_ +=
      std::chrono::ceil<Duration>(std::chrono::duration<double>(scale * row_count / options_.rows_per_second));
}

void LoadWorker::AbandonStalledConnections() {
  now_ = loop_.GetClock().GetTime();
  std::set<size_t> stalled_host_indexes;
  for (const Slot& slot : slots_) {
    // While its host answers others, a silent connection is only waiting for a lock or a large commit.
    if (slot.pipeline.has_value() && slot.pipeline->IsAwaitingResults() &&
        now_ - std::max(slot.last_progress_time, connector_.GetLastResponseTime(slot.host_index).load()) >
            options_.stall_timeout) {
      stalled_host_indexes.insert(slot.host_index);
    }
  }
  // The host's idle connections go too, or each would cost another timeout.
  for (Slot& slot : slots_) {
    if (slot.pipeline.has_value() && stalled_host_indexes.contains(slot.host_index)) {
      ReplaceConnection(slot);
    }
  }
  stall_timer_ = loop_.StartTimer(now_ + kStallCheckPeriod, [this] { AbandonStalledConnections(); });
}

void LoadWorker::SendCorkedRequests() {
  for (const Slot& slot : slots_) {
    // Setting TCP_NODELAY sends the pending output, and leaves TCP_CORK set.
    if (slot.pipeline.has_value() && slot.pipeline->IsAwaitingResults()) {
      EnableTcpOption(slot.pipeline->GetSocket(), TCP_NODELAY);
    }
  }
  send_timer_ = loop_.StartTimer(loop_.GetClock().GetTime() + options_.send_interval, [this] { SendCorkedRequests(); });
}

}  // namespace hexad::bench
