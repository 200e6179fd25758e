// pg_advisory_lock and its variants.
#include "engine/sql_state.h"
#include "sql/functions/registry.h"

namespace hexad::sql {
namespace {

// The variant is in the function's name. One bigint and two integers are different keys, as in PostgreSQL.
engine::AdvisoryLock DescribeLock(const Arguments& arguments) {
  const std::string_view name = GetFunction(arguments.call.detail).name;
  engine::AdvisoryLock lock{.space = static_cast<uint8_t>(arguments.GetCount()),
                            .key = arguments.GetInteger(0),
                            .is_shared = name.ends_with("_shared"),
                            .is_session_level = name.find("_xact_") == std::string_view::npos};
  if (arguments.GetCount() == 2) lock.key = lock.key << 32 | static_cast<uint32_t>(arguments.GetInteger(1));
  return lock;
}

Value AcquireLock(const Arguments& arguments) {
  arguments.context.transaction.AcquireAdvisoryLock(DescribeLock(arguments), /*may_wait=*/true);
  return std::string();
}

Value TryAcquireLock(const Arguments& arguments) {
  return ConvertBoolean(arguments.context.transaction.AcquireAdvisoryLock(DescribeLock(arguments), /*may_wait=*/false));
}

Value ReleaseLock(const Arguments& arguments) {
  const engine::AdvisoryLock lock = DescribeLock(arguments);
  const bool was_held = arguments.context.transaction.ReleaseAdvisoryLock(lock);
  if (!was_held) {
    arguments.context.SendWarning(sql_state::kWarning, fmt::format("you don't own a lock of type {}",
                                                                   lock.is_shared ? "ShareLock" : "ExclusiveLock"));
  }
  return ConvertBoolean(was_held);
}

Value ReleaseAllLocks(const Arguments& arguments) {
  arguments.context.transaction.ReleaseAdvisoryLocks();
  return std::string();
}

}  // namespace

void AddAdvisoryLockFunctions(FunctionList& list) {
  using enum TypeId;
  using enum Volatility;
  for (const std::vector<TypeId>& key_types : {std::vector{kInt8}, std::vector{kInt4, kInt4}}) {
    for (const char* name :
         {"pg_advisory_lock", "pg_advisory_lock_shared", "pg_advisory_xact_lock", "pg_advisory_xact_lock_shared"}) {
      list.push_back({name, key_types, kText, AcquireLock, kVolatile});
    }
    for (const char* name : {"pg_try_advisory_lock", "pg_try_advisory_lock_shared", "pg_try_advisory_xact_lock",
                             "pg_try_advisory_xact_lock_shared"}) {
      list.push_back({name, key_types, kBoolean, TryAcquireLock, kVolatile});
    }
    for (const char* name : {"pg_advisory_unlock", "pg_advisory_unlock_shared"})
      list.push_back({name, key_types, kBoolean, ReleaseLock, kVolatile});
  }
  list.push_back({"pg_advisory_unlock_all", {}, kText, ReleaseAllLocks, kVolatile});
}

}  // namespace hexad::sql
