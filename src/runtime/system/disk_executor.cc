#include "runtime/system/disk_executor.h"

#include <liburing.h>
#include <spdlog/spdlog.h>
#include <sys/epoll.h>
#include <sys/uio.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstring>
#include <deque>
#include <memory>
#include <optional>
#include <utility>

#include "absl/container/inlined_vector.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/system/system_event_loop.h"

namespace hexad {
namespace {

using Kind = DiskOperation::Kind;

// Operations in flight per loop. The completion queue is twice as large, so it cannot overflow.
constexpr unsigned kRingEntryCount = 256;
// A longer transfer completes partially, and the caller continues it.
constexpr size_t kMaxTransferBytes = size_t{1} << 30;
// A batching ring waits for this many completions, or for this long.
constexpr unsigned kCompletionBatchSize = 32;
constexpr Duration kMaxCompletionWait = 250us;
// The kernel takes tens of milliseconds to give up on a worker, so the ring is not tried for each operation.
constexpr Duration kWorkerRetryDelay = 5s;

thread_local bool is_batching_enabled = false;
thread_local std::optional<TimePoint> worker_retry_time;

struct Batch {
  void CompleteOperation() {
    if (pending_count.fetch_sub(1, std::memory_order_acq_rel) == 1) {
      finished.Notify();
    }
  }

  std::atomic<size_t> pending_count;
  Event finished;
};

int GetWriteFlags(const DiskOperation& operation) { return operation.kind == Kind::kDurableWrite ? RWF_DSYNC : 0; }

int64_t ExecuteSynchronously(const DiskOperation& operation) {
  const iovec vector{operation.buffer.data(), operation.buffer.size()};
  int64_t result = 0;
  if (operation.kind == Kind::kSync) {
    result = fdatasync(operation.descriptor);
  } else if (operation.kind == Kind::kRead) {
    result = preadv(operation.descriptor, &vector, 1, operation.offset);
  } else {
    result = pwritev2(operation.descriptor, &vector, 1, operation.offset, GetWriteFlags(operation));
  }
  return result < 0 ? -errno : result;
}

class IoRing final : public PollHandler {
 public:
  // A batching ring takes only detached operations. The loop does not poll it: a fiber waits for it in the kernel.
  explicit IoRing(bool is_batching) : is_batching_(is_batching) {
    // With these flags, from Linux 6.1 on, a completion does not interrupt the thread.
    constexpr unsigned kBatchingFlags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN;
    int result = is_batching ? io_uring_queue_init(kRingEntryCount, &ring_, kBatchingFlags) : -EINVAL;
    if (result == -EINVAL) result = io_uring_queue_init(kRingEntryCount, &ring_, 0);
    // This feature marks Linux 5.12, before which the kernel's io_uring workers were unreliable.
    is_available_ = result == 0 && (ring_.features & IORING_FEAT_NATIVE_WORKERS) != 0;
    if (is_available_) {
      if (!is_batching) SystemEventLoop::GetCurrentSystemLoop().AddDescriptor(ring_.ring_fd, EPOLLIN, this);
    } else {
      spdlog::info("io_uring is unavailable ({}); a thread pool does the disk I/O",
                   result == 0 ? "it requires Linux 5.12" : std::strerror(-result));
    }
  }

  [[nodiscard]] bool IsAvailable() const { return is_available_; }

  void ExecuteOperations(std::span<DiskOperation> operations) {
    Batch batch{.pending_count = operations.size()};
    absl::InlinedVector<Submission, 4> submissions(operations.size());
    for (size_t index = 0; index < operations.size(); ++index) {
      if (!free_entries_.TryAcquire()) {
        SubmitEntries();
        free_entries_.Acquire();
      }
      submissions[index] = {&operations[index], &batch};
      PrepareEntry(submissions[index]);
    }
    // The reads of other ready fibers then share the system call and the device's doorbell. A write never waits.
    if (!operations.empty() && operations.front().kind == Kind::kRead) Yield();
    SubmitEntries();
    // Reads from the page cache have completed already.
    HandleEvents(EPOLLIN);
    batch.finished.Wait();
  }

  void StartOperation(const DiskOperation& operation, absl::AnyInvocable<void(int64_t)> callback) {
    queued_operations_.push_back(std::make_unique<DetachedOperation>(operation, std::move(callback)));
    ScheduleSubmission();
  }

  void HandleEvents(uint32_t /*epoll_events*/) override {
    io_uring_cqe* completion = nullptr;
    while (io_uring_peek_cqe(&ring_, &completion) == 0) {
      const Submission& submission = *static_cast<Submission*>(io_uring_cqe_get_data(completion));
      submission.operation->result = completion->res;
      if (completion->res == kNoKernelWorker) worker_retry_time = GetTime() + kWorkerRetryDelay;
      io_uring_cqe_seen(&ring_, completion);
      free_entries_.Release();
      if (submission.batch != nullptr) {
        submission.batch->CompleteOperation();
      } else {
        const std::unique_ptr<DetachedOperation> detached(submission.detached);
        --detached_count_;
        detached->callback(detached->operation.result);
      }
    }
    if (!queued_operations_.empty()) ScheduleSubmission();
  }

 private:
  struct DetachedOperation;

  // Has either a batch or a detached operation.
  struct Submission {
    DiskOperation* operation;
    Batch* batch;
    DetachedOperation* detached;
  };

  // The ring owns it while it is in flight.
  struct DetachedOperation {
    DiskOperation operation;
    absl::AnyInvocable<void(int64_t)> callback;
    Submission submission{&operation, nullptr, this};
  };

  void ScheduleSubmission() {
    if (std::exchange(is_submission_scheduled_, true)) return;
    Spawn([this] {
      if (is_batching_) return RunBatches();
      is_submission_scheduled_ = false;
      SubmitQueuedOperations();
    });
  }

  void SubmitQueuedOperations() {
    for (; !queued_operations_.empty() && free_entries_.TryAcquire(); queued_operations_.pop_front()) {
      PrepareEntry(queued_operations_.front().release()->submission);
      ++detached_count_;
    }
    SubmitEntries();
  }

  void RunBatches() {
    while (detached_count_ > 0 || !queued_operations_.empty()) {
      SubmitQueuedOperations();
      __kernel_timespec timeout{.tv_nsec = kMaxCompletionWait / 1ns};
      io_uring_cqe* completion = nullptr;
      // A timeout or an interruption is no error. The kernel posts only some of the deferred completions before either.
      io_uring_wait_cqes(&ring_, &completion, std::min(detached_count_, kCompletionBatchSize), &timeout, nullptr);
      if (io_uring_cq_ready(&ring_) < detached_count_) io_uring_get_events(&ring_);
      HandleEvents(EPOLLIN);
      Yield();
    }
    is_submission_scheduled_ = false;
  }

  void PrepareEntry(Submission& submission) {
    const DiskOperation& operation = *submission.operation;
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    HEXAD_CHECK(entry != nullptr);
    const auto size = static_cast<unsigned>(std::min(operation.buffer.size(), kMaxTransferBytes));
    if (operation.kind == Kind::kSync) {
      io_uring_prep_fsync(entry, operation.descriptor, IORING_FSYNC_DATASYNC);
    } else if (operation.kind == Kind::kRead) {
      io_uring_prep_read(entry, operation.descriptor, operation.buffer.data(), size, operation.offset);
    } else {
      io_uring_prep_write(entry, operation.descriptor, operation.buffer.data(), size, operation.offset);
      entry->rw_flags = GetWriteFlags(operation);
    }
    io_uring_sqe_set_data(entry, &submission);
  }

  void SubmitEntries() {
    while (io_uring_sq_ready(&ring_) > 0) {
      if (const int result = io_uring_submit(&ring_); result < 0) {
        HEXAD_CHECK(result == -EAGAIN || result == -EBUSY || result == -EINTR || result == -ENOMEM,
                    "io_uring_submit: {}", std::strerror(-result));
        Sleep(1ms);
      }
    }
  }

  const bool is_batching_;
  io_uring ring_{};
  bool is_available_;
  Semaphore free_entries_{kRingEntryCount};
  std::deque<std::unique_ptr<DetachedOperation>> queued_operations_;
  // In flight.
  unsigned detached_count_ = 0;
  bool is_submission_scheduled_ = false;
};

IoRing& GetRing() {
  // Each loop has its own thread, which never exits.
  thread_local IoRing ring(/*is_batching=*/false);
  return ring;
}

IoRing& GetDetachedRing() {
  if (!is_batching_enabled) return GetRing();
  thread_local IoRing ring(/*is_batching=*/true);
  return ring.IsAvailable() ? ring : GetRing();
}

}  // namespace

void ExecuteInPool(BlockingPool& pool, std::span<DiskOperation> operations) {
  Batch batch{.pending_count = operations.size()};
  for (DiskOperation& operation : operations) {
    pool.SubmitTask([&operation, &batch] {
      operation.result = ExecuteSynchronously(operation);
      batch.CompleteOperation();
    });
  }
  batch.finished.Wait();
}

bool IsRingAvailable() {
  if (worker_retry_time && GetTime() >= *worker_retry_time) worker_retry_time.reset();
  return !worker_retry_time && GetRing().IsAvailable();
}

bool TryExecuteInRing(std::span<DiskOperation> operations) {
  if (!IsRingAvailable()) return false;
  GetRing().ExecuteOperations(operations);
  return true;
}

void StartInRing(const DiskOperation& operation, absl::AnyInvocable<void(int64_t)> callback) {
  GetDetachedRing().StartOperation(operation, std::move(callback));
}

void EnableCompletionBatching() { is_batching_enabled = true; }

}  // namespace hexad
