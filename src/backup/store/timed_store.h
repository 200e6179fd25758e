#pragma once

#include <mutex>
#include <set>

#include "backup/store/object_store.h"
#include "runtime/clock.h"

namespace hexad::backup {

// Forwards the requests to another store, and measures their durations.
class TimedStore final : public ObjectStore {
 public:
  explicit TimedStore(ObjectStore& store) : store_(store) {}

  absl::Status CreateObject(const std::string& name, std::string_view contents) override;
  absl::StatusOr<std::string> ReadObject(const std::string& name, uint64_t offset, uint64_t max_bytes) override;
  absl::StatusOr<std::vector<ObjectInfo>> ListObjects(const std::string& directory) override;
  absl::Status DeleteObject(const std::string& name) override;

  // True if a request has been pending for 2 s, or one that took as long has ended in the last 5 s. Call from a loop.
  [[nodiscard]] bool IsSlow() const;

 private:
  template <typename Function>
  auto MeasureRequest(Function send_request);

  ObjectStore& store_;
  mutable std::mutex mutex_;
  std::multiset<TimePoint> pending_start_times_;
  TimePoint slow_request_end_time_ = TimePoint::min();
};

}  // namespace hexad::backup
