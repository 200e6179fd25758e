#pragma once

#include <memory>
#include <string>
#include <vector>

#include "server/frontend.h"
#include "unit/engine/memory_volume.h"

namespace hexad::server {

inline constexpr const char* kTestUser = "hexad";
inline constexpr const char* kTestPassword = "password";

// The front end, the SQL layer and the engine on an in-memory volume. Never destroyed after StartFrontend.
class MemoryDatabase {
 public:
  MemoryDatabase(Environment& environment, const FrontendOptions& options,
                 const engine::EngineOptions& engine_options = {});

  // Both are called from a fiber. StartVolume returns once the engine has `role`.
  void StartFrontend();
  void StartVolume(engine::Role role = engine::Role::kWriter);

  volume::MemoryStorage& GetStorage() { return storage_; }
  Frontend& GetFrontend() { return frontend_; }
  // These are called on the loop that called StartFrontend.
  void SetPassword(const std::string& password);
  // Replaces the user by its tombstone, or by a new user with the same name and password.
  void RemoveUser() { user_.set_is_removed(true); }
  void RecreateUser() {
    user_.set_is_removed(false);
    user_.set_id(user_.id() + 1);
  }
  void EvictUser(const std::string& name) { frontend_.EvictUser(name); }
  // While unavailable, reading the users times out.
  void SetUsersAvailable(bool are_available) { are_users_available_ = are_available; }

 private:
  absl::StatusOr<std::vector<pb::User>> ListUsers(TimePoint deadline) const;

  pb::User user_;
  bool are_users_available_ = true;
  volume::MemoryStorage storage_;
  volume::MemoryVolume& volume_;
  const std::unique_ptr<engine::Engine> engine_;
  const std::unique_ptr<sql::Database> database_;
  Frontend frontend_;
};

}  // namespace hexad::server
