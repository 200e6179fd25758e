#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>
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
  // See pb::User.
  uint64_t id = 0;
  bool is_restricted = false;
  // See sql::MakePrincipal.
  uint64_t principal_id = 0;
};

// The users as last read, so that logins continue while their source is down. Thread-safe.
class UserCache {
 public:
  // `handle_removal` is called, with no lock held, after HasUser has become false for some user.
  UserCache(UserSource source, const FrontendOptions& options, std::function<void()> handle_removal)
      : source_(std::move(source)), options_(options), handle_removal_(std::move(handle_removal)) {}

  // The body of the fiber that reads the source.
  [[noreturn]] void RefreshForever();

  // An unknown user gets a verifier that matches no password. Waits for a read that finds any record, and throws 57P03
  // after `first_user_timeout`.
  UserCredentials FindUser(const std::string& name);
  // Never suspends.
  bool HasUser(const std::string& name, uint64_t id);
  // Forgets the user until a read that begins later returns one of that name.
  void EvictUser(const std::string& name);

 private:
  using UserMap = std::map<std::string, UserCredentials>;

  // Returns true if that has removed a user. `mutex_` is held.
  bool ReplaceUsers(UserMap users);

  const UserSource source_;
  const FrontendOptions& options_;
  const std::function<void()> handle_removal_;
  const std::string mock_secret_ = GenerateSecret(32);
  Event refresh_requested_;

  std::mutex mutex_;
  ConditionVariable refresh_finished_;
  UserMap users_;
  // False until a read has returned a user or a tombstone.
  bool has_records_ = false;
  // Those evicted since the latest read began, which may still return them.
  std::set<std::string> evicted_names_;
  // When the read that returned `users_` began.
  TimePoint read_time_ = TimePoint::min();
  bool is_source_responsive_ = true;
};

}  // namespace hexad::server
