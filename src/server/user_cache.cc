#include "server/user_cache.h"

#include <spdlog/spdlog.h>

#include "engine/error.h"
#include "engine/sql_state.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::server {

void UserCache::RefreshForever() {
  while (true) {
    const TimePoint start_time = GetTime();
    const absl::StatusOr<std::vector<pb::User>> records = source_(start_time + options_.user_read_timeout);
    UserMap users;
    for (const pb::User& record : records.value_or(std::vector<pb::User>())) {
      if (std::optional<ScramVerifier> verifier = ScramVerifier::Parse(record.scram_verifier())) {
        users[record.name()] = {*std::move(verifier), record.is_read_only()};
      } else {
        spdlog::warn("user {:?} has an invalid SCRAM verifier and cannot log in", record.name());
      }
    }
    const bool has_users = !users.empty();
    {
      const std::scoped_lock lock(mutex_);
      is_source_responsive_ = records.ok() && GetTime() - start_time < options_.user_refresh_timeout;
      if (records.ok()) {
        users_ = std::move(users);
        read_time_ = start_time;
      }
    }
    refresh_finished_.NotifyAll();
    if (has_users) {
      refresh_requested_.Wait(GetTime() + options_.user_refresh_period);
    } else {
      // Logins must not drive a tight loop against a source that fails at once.
      Sleep(options_.user_refresh_timeout);
    }
  }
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
  while (users_.empty()) {
    if (!refresh_finished_.Wait(lock, now + options_.first_user_timeout)) {
      throw engine::Error(sql_state::kCannotConnectNow, "the server has not yet read its users");
    }
  }
  const auto found = users_.find(name);
  return found != users_.end() ? found->second : UserCredentials{ScramVerifier::CreateMock(mock_secret_, name)};
}

}  // namespace hexad::server
