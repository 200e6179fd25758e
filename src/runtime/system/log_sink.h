#pragma once

#include <spdlog/sinks/sink.h>

#include <condition_variable>
#include <cstddef>
#include <memory>
#include <mutex>
#include <string>

namespace hexad {

// Writes the log on a thread of its own, so that a reader which stalls never blocks a loop. Messages beyond the buffer
// are dropped, and their number is logged. spdlog's asynchronous logger cannot wait for a flush, and so would lose the
// reason for an exit. Thread-safe.
class NonBlockingLogSink final : public spdlog::sinks::sink {
 public:
  static constexpr size_t kMaxBufferedBytes = size_t{4} << 20;
  static constexpr std::chrono::seconds kFlushTimeout{1};

  // The sink is never destroyed.
  static std::shared_ptr<NonBlockingLogSink> Create(int descriptor);

  void log(const spdlog::details::log_msg& message) override;
  // Blocks the thread until everything is written, or for kFlushTimeout. Only for the end of the process.
  void flush() override;
  void set_pattern(const std::string& pattern) override;
  void set_formatter(std::unique_ptr<spdlog::formatter> formatter) override;

 private:
  NonBlockingLogSink() { set_pattern("%v"); }

  // Requires `mutex_`.
  void AppendMessage(const spdlog::details::log_msg& message);
  [[noreturn]] void WriteForever(int descriptor);

  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::unique_ptr<spdlog::formatter> formatter_;
  std::string buffer_;
  size_t dropped_count_ = 0;
  bool is_writing_ = false;
};

}  // namespace hexad
