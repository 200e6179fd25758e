#include "runtime/system/blocking_pool.h"

#include <pthread.h>

#include <thread>

namespace hexad {

void BlockingPool::SubmitTask(Task task) {
  std::unique_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  if (busy_thread_count_ + tasks_.size() > thread_count_ && thread_count_ < max_thread_count_) {
    ++thread_count_;
    std::thread([this] { RunWorker(); }).detach();
  }
  lock.unlock();
  task_available_.notify_one();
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
