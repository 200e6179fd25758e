#include "runtime/system/blocking_pool.h"

#include <pthread.h>

#include <atomic>
#include <system_error>
#include <thread>

#include "runtime/fiber.h"
#include "runtime/system/thread_start.h"

namespace hexad {
namespace {

constexpr Duration kThreadRetryDelay = 10ms;

std::atomic<BlockingPool*> reserve_pool = nullptr;

}  // namespace

void BlockingPool::StartReserveThread() {
  static std::once_flag once;
  std::call_once(once, [] {
    auto* const pool = new BlockingPool("reserve", 1);
    pool->thread_count_ = 1;
    StartThread([pool] { pool->RunWorker(); }).detach();
    reserve_pool = pool;
  });
}

void BlockingPool::SubmitTask(Task task) {
  std::unique_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  StartThreads(lock);
  lock.unlock();
  task_available_.notify_one();
}

void BlockingPool::StartThreads(std::unique_lock<std::mutex>& lock) {
  while (busy_thread_count_ + tasks_.size() > thread_count_ && thread_count_ < max_thread_count_) {
    if (TryStartThread()) continue;
    if (BlockingPool* const reserve = reserve_pool; reserve != nullptr && thread_count_ == 0) {
      for (Task& task : std::exchange(tasks_, {})) reserve->SubmitTask(std::move(task));
      return;
    }
    if (EventLoop* const loop = EventLoop::GetCurrent()) {
      if (std::exchange(is_retry_scheduled_, true)) return;
      loop->StartTimer(GetTime() + kThreadRetryDelay, [this] {
        std::unique_lock retry_lock(mutex_);
        is_retry_scheduled_ = false;
        StartThreads(retry_lock);
      });
      return;
    }
    task_available_.notify_one();
    lock.unlock();
    std::this_thread::sleep_for(kThreadRetryDelay);
    lock.lock();
  }
}

// Fails while another thread is in execve, and at the limit on the number of tasks.
bool BlockingPool::TryStartThread() {
  try {
    std::thread([this] { RunWorker(); }).detach();
  } catch (const std::system_error&) {
    return false;
  }
  ++thread_count_;
  return true;
}

void BlockingPool::RunWorker() {
  pthread_setname_np(pthread_self(), name_.c_str());
  std::unique_lock lock(mutex_);
  while (true) {
    task_available_.wait(lock, [this] { return !tasks_.empty(); });
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    ++busy_thread_count_;
    lock.unlock();
    std::exchange(task, nullptr)();
    lock.lock();
    --busy_thread_count_;
  }
}

}  // namespace hexad
