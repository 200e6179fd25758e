#include "unit/server/memory_database.h"

#include "runtime/check.h"
#include "runtime/fiber.h"

namespace hexad::server {

MemoryDatabase::MemoryDatabase(Environment& environment, const FrontendOptions& options,
                               const engine::EngineOptions& engine_options)
    : storage_(environment),
      volume_(storage_.CreateVolume()),
      engine_(engine::CreateEngine(environment, volume_, engine_options)),
      database_(sql::CreateDatabase(environment, *engine_, {})),
      frontend_(
          environment, *engine_, *database_, [this](TimePoint deadline) { return ListUsers(deadline); }, options) {
  user_.set_name(kTestUser);
  SetPassword(kTestPassword);
}

void MemoryDatabase::StartFrontend() {
  const absl::Status status = frontend_.Start();
  HEXAD_CHECK(status.ok(), "{}", GetMessage(status));
}

void MemoryDatabase::StartVolume(engine::Role role) {
  volume_.Start(*engine_);
  while (engine_->GetRole() != role) Sleep(1ms);
}

void MemoryDatabase::SetPassword(const std::string& password) {
  user_.set_scram_verifier(CreateScramVerifier(password));
}

absl::StatusOr<std::vector<pb::User>> MemoryDatabase::ListUsers(TimePoint deadline) const {
  if (are_users_available_) return std::vector{user_};
  SleepUntil(deadline);
  return absl::DeadlineExceededError("the users are unavailable");
}

}  // namespace hexad::server
