#include "runtime/system/log_sink.h"

#include <poll.h>
#include <pthread.h>
#include <spdlog/pattern_formatter.h>
#include <unistd.h>

#include <cerrno>
#include <string_view>
#include <utility>

#include "runtime/system/thread_start.h"

namespace hexad {
namespace {

// Gives up on an error, such as a closed pipe or a full disk, as there is nowhere to report it.
void WriteAll(int descriptor, std::string_view text) {
  while (!text.empty()) {
    if (const ssize_t size = write(descriptor, text.data(), text.size()); size >= 0) {
      text.remove_prefix(size);
    } else if (errno == EAGAIN) {
      pollfd request{.fd = descriptor, .events = POLLOUT};
      poll(&request, 1, -1);
    } else if (errno != EINTR) {
      return;
    }
  }
}

}  // namespace

std::shared_ptr<NonBlockingLogSink> NonBlockingLogSink::Create(int descriptor) {
  std::shared_ptr<NonBlockingLogSink> sink(new NonBlockingLogSink());
  StartThread([sink, descriptor] { sink->WriteForever(descriptor); }).detach();
  return sink;
}

void NonBlockingLogSink::log(const spdlog::details::log_msg& message) {
  const std::scoped_lock lock(mutex_);
  if (buffer_.size() >= kMaxBufferedBytes) {
    ++dropped_count_;
    return;
  }
  AppendMessage(message);
  state_changed_.notify_all();
}

void NonBlockingLogSink::AppendMessage(const spdlog::details::log_msg& message) {
  spdlog::memory_buf_t line;
  formatter_->format(message, line);
  buffer_.append(line.data(), line.size());
}

void NonBlockingLogSink::flush() {
  std::unique_lock lock(mutex_);
  state_changed_.wait_for(lock, kFlushTimeout, [this] { return buffer_.empty() && !is_writing_; });
}

void NonBlockingLogSink::set_pattern(const std::string& pattern) {
  set_formatter(std::make_unique<spdlog::pattern_formatter>(pattern));
}

void NonBlockingLogSink::set_formatter(std::unique_ptr<spdlog::formatter> formatter) {
  const std::scoped_lock lock(mutex_);
  formatter_ = std::move(formatter);
}

void NonBlockingLogSink::WriteForever(int descriptor) {
  pthread_setname_np(pthread_self(), "log");
  std::unique_lock lock(mutex_);
  while (true) {
    state_changed_.wait(lock, [this] { return !buffer_.empty(); });
    if (const size_t dropped_count = std::exchange(dropped_count_, 0); dropped_count > 0) {
      const std::string text = fmt::format("dropped {} log messages, because the log was not read", dropped_count);
      AppendMessage({"", spdlog::level::warn, text});
    }
    const std::string text = std::exchange(buffer_, {});
    is_writing_ = true;
    lock.unlock();
    WriteAll(descriptor, text);
    lock.lock();
    is_writing_ = false;
    state_changed_.notify_all();
  }
}

}  // namespace hexad
