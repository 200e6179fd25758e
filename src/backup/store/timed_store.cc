#include "backup/store/timed_store.h"

#include "runtime/fiber.h"

namespace hexad::backup {
namespace {

constexpr Duration kSlowRequestDuration = 2s;
constexpr Duration kReportDuration = 5s;

}  // namespace

template <typename Function>
auto TimedStore::MeasureRequest(Function send_request) {
  std::unique_lock lock(mutex_);
  const auto start_time = pending_start_times_.insert(GetTime());
  lock.unlock();
  auto result = send_request();
  lock.lock();
  if (GetTime() - *start_time >= kSlowRequestDuration) slow_request_end_time_ = GetTime();
  pending_start_times_.erase(start_time);
  return result;
}

absl::Status TimedStore::CreateObject(const std::string& name, std::string_view contents) {
  return MeasureRequest([&] { return store_.CreateObject(name, contents); });
}

absl::StatusOr<std::string> TimedStore::ReadObject(const std::string& name, uint64_t offset, uint64_t max_bytes) {
  return MeasureRequest([&] { return store_.ReadObject(name, offset, max_bytes); });
}

absl::StatusOr<std::vector<ObjectInfo>> TimedStore::ListObjects(const std::string& directory) {
  return MeasureRequest([&] { return store_.ListObjects(directory); });
}

absl::Status TimedStore::DeleteObject(const std::string& name) {
  return MeasureRequest([&] { return store_.DeleteObject(name); });
}

bool TimedStore::IsSlow() const {
  const std::scoped_lock lock(mutex_);
  return GetTime() < slow_request_end_time_ + kReportDuration ||
         (!pending_start_times_.empty() && GetTime() - *pending_start_times_.begin() >= kSlowRequestDuration);
}

}  // namespace hexad::backup
