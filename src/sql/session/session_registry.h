// The sessions of a server, as other sessions see them.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "engine/transaction.h"
#include "runtime/spin_lock.h"
#include "sql/session.h"

namespace hexad::sql {

struct SessionActivity {
  engine::SessionId id = 0;
  std::string user;
  std::string database;
  std::string client_address;
  std::string application_name;
  WallTime start_time;
  // Meaningful while `is_active` or in a transaction block.
  WallTime transaction_start_time;
  bool is_active = false;
  TransactionStatus status = TransactionStatus::kIdle;
  // The beginning of the current or last query.
  std::string query;
};

// Thread-safe.
class SessionRegistry {
 public:
  enum class Signal { kCancel, kTerminate };
  enum class SignalResult { kSent, kNoSession, kRefused };

  // Lists a session for as long as it exists.
  class Entry {
   public:
    Entry(SessionRegistry& registry, engine::SessionId id, const SessionOptions& options,
          engine::Transaction& transaction, WallTime start_time);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    // Calls `update` on the activity under this entry's own lock, which only readers of the registry contend for.
    template <typename Function>
    void UpdateActivity(Function update) {
      const std::scoped_lock lock(mutex_);
      update(activity_);
    }
    // Only for the session itself.
    void PrefetchQuery() const { PrefetchLineToWrite(activity_.query.data()); }

   private:
    friend SessionRegistry;

    SessionRegistry& registry_;
    const SessionOptions& options_;
    engine::Transaction& transaction_;
    SpinLock mutex_;
    SessionActivity activity_;
  };

  // Ids start at a random value, so that one from a former writer is unlikely to name a session here.
  explicit SessionRegistry(uint64_t seed) : last_id_(seed % (uint64_t{1} << 30)) {}

  // Returns a positive 32-bit integer that no listed session has.
  engine::SessionId AllocateId();
  // For these two, `restriction` is a result of Authorizer::FindSessionRestriction.
  // In order of id. Hides the queries of the users that `restriction` excludes.
  std::vector<SessionActivity> ListSessions(const std::optional<std::string>& restriction);
  // May suspend.
  SignalResult SendSignal(const SessionOptions& sender, const std::optional<std::string>& restriction,
                          int64_t target_id, Signal signal);

 private:
  std::mutex mutex_;
  engine::SessionId last_id_;
  std::map<int64_t, Entry*> entries_;
};

}  // namespace hexad::sql
