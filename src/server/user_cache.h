#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "metadata/records.pb.h"
#include "runtime/synchronization.h"
#include "server/frontend_options.h"
#include "server/scram.h"

namespace hexad::server {

// Returns all users, or fails by `deadline`. Suspends.
using UserSource = std::function<absl::StatusOr<std::vector<pb::User>>(TimePoint deadline)>;

struct UserCredentials {
  ScramVerifier verifier;
  bool is_read_only = false;
};

// The users as last read, so that logins continue while their source is down. Thread-safe.
class UserCache {
 public:
  UserCache(UserSource source, const FrontendOptions& options) : source_(std::move(source)), options_(options) {}

  // The body of the fiber that reads the source.
  [[noreturn]] void RefreshForever();

  // An unknown user gets a verifier that matches no password. Waits for a read that finds any user, and throws 57P03
  // after `first_user_timeout`.
  UserCredentials FindUser(const std::string& name);

 private:
  using UserMap = std::map<std::string, UserCredentials>;

  const UserSource source_;
  const FrontendOptions& options_;
  const std::string mock_secret_ = GenerateSecret(32);
  Event refresh_requested_;

  std::mutex mutex_;
  ConditionVariable refresh_finished_;
  UserMap users_;
  // When the read that returned `users_` began.
  TimePoint read_time_ = TimePoint::min();
  bool is_source_responsive_ = true;
};

}  // namespace hexad::server
