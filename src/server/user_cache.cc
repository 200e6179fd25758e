#include "server/user_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "engine/error.h"
#include "engine/sql_state.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::server {

void UserCache::RefreshForever() {
  while (true) {
    const TimePoint start_time = GetTime();
    std::unique_lock lock(mutex_);
    evicted_names_.clear();
    lock.unlock();
    const absl::StatusOr<std::vector<pb::User>> records = source_(start_time + options_.user_read_timeout);
    UserMap users;
    for (const pb::User& record : records.value_or(std::vector<pb::User>())) {
      if (record.is_removed()) continue;
      if (std::optional<ScramVerifier> verifier = ScramVerifier::Parse(record.scram_verifier())) {
        users[record.name()] = {*std::move(verifier), record.is_read_only(), record.id(), record.is_restricted(),
                                record.is_id_in_principal() ? record.id() : 0};
      } else {
        spdlog::warn("user {:?} has an invalid SCRAM verifier and cannot log in", record.name());
      }
    }
    const bool has_records = records.ok() && !records->empty();
    bool has_removed_user = false;
    lock.lock();
    is_source_responsive_ = records.ok() && GetTime() - start_time < options_.user_refresh_timeout;
    if (records.ok()) {
      has_removed_user = ReplaceUsers(std::move(users));
      has_records_ = has_records;
      read_time_ = start_time;
    }
    lock.unlock();
    refresh_finished_.NotifyAll();
    if (has_removed_user) handle_removal_();
    if (has_records) {
      refresh_requested_.Wait(GetTime() + options_.user_refresh_period);
    } else {
      // Logins must not drive a tight loop against a source that fails at once.
      Sleep(options_.user_refresh_timeout);
    }
  }
}

bool UserCache::ReplaceUsers(UserMap users) {
  for (const std::string& name : evicted_names_) users.erase(name);
  return std::ranges::any_of(std::exchange(users_, std::move(users)), [this](const auto& previous) {
    const auto found = users_.find(previous.first);
    return found == users_.end() || found->second.id != previous.second.id;
  });
}

UserCredentials UserCache::FindUser(const std::string& name) {
  const TimePoint now = GetTime();
  std::unique_lock lock(mutex_);
  const auto is_stale = [&] { return read_time_ < now - options_.max_user_cache_age; };
  if (is_stale()) refresh_requested_.Notify();
  while (is_stale() && is_source_responsive_) {
    if (!refresh_finished_.Wait(lock, now + options_.user_refresh_timeout)) {
      RecordProbe("server.user_refresh_timeout");
      is_source_responsive_ = false;
    }
  }
  // A new cluster can be writable before its first user is created, or before this server has read it.
  while (!has_records_) {
    if (!refresh_finished_.Wait(lock, now + options_.first_user_timeout)) {
      throw engine::Error(sql_state::kCannotConnectNow, "the server has not yet read its users");
    }
  }
  const auto found = users_.find(name);
  return found != users_.end() ? found->second : UserCredentials{ScramVerifier::CreateMock(mock_secret_, name)};
}

bool UserCache::HasUser(const std::string& name, uint64_t id) {
  const std::scoped_lock lock(mutex_);
  const auto found = users_.find(name);
  return found != users_.end() && found->second.id == id;
}

void UserCache::EvictUser(const std::string& name) {
  {
    const std::scoped_lock lock(mutex_);
    evicted_names_.insert(name);
    users_.erase(name);
  }
  handle_removal_();
}

}  // namespace hexad::server
