#include "sql/session/session_registry.h"

#include <limits>

#include "sql/parser/syntax.h"

namespace hexad::sql {
namespace {

bool HasAccess(const SessionOptions& actor, const SessionOptions& target) {
  return !(actor.is_read_only_user || actor.is_restricted_user) || actor.user == target.user;
}

}  // namespace

SessionRegistry::Entry::Entry(SessionRegistry& registry, engine::SessionId id, const SessionOptions& options,
                              engine::Transaction& transaction, WallTime start_time)
    : registry_(registry),
      options_(options),
      transaction_(transaction),
      activity_{.id = id,
                .user = options.user,
                .database = options.database,
                .client_address = options.client_address,
                .start_time = start_time} {
  const std::scoped_lock lock(registry_.mutex_);
  registry_.entries_.emplace(id, this);
}

SessionRegistry::Entry::~Entry() {
  const std::scoped_lock lock(registry_.mutex_);
  registry_.entries_.erase(activity_.id);
}

engine::SessionId SessionRegistry::AllocateId() {
  const std::scoped_lock lock(mutex_);
  do {
    last_id_ = last_id_ % std::numeric_limits<int32_t>::max() + 1;
  } while (entries_.contains(last_id_));
  return last_id_;
}

std::vector<SessionActivity> SessionRegistry::ListSessions(const SessionOptions& viewer) {
  std::vector<SessionActivity> sessions;
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, entry] : entries_) {
    const std::scoped_lock entry_lock(entry->mutex_);
    sessions.push_back(entry->activity_);
    if (!HasAccess(viewer, entry->options_)) sessions.back().query = "<insufficient privilege>";
  }
  return sessions;
}

bool SessionRegistry::SendSignal(const SessionOptions& sender, int64_t target_id, Signal signal) {
  std::unique_lock lock(mutex_);
  const auto found = entries_.find(target_id);
  if (found == entries_.end()) return false;
  Entry& target = *found->second;
  if (!HasAccess(sender, target.options_)) {
    throw Error(sql_state::kInsufficientPrivilege,
                "a read-only or restricted user cannot signal another user's session {}", target_id);
  }
  if (signal == Signal::kCancel && sender.cancel_session) {
    lock.unlock();
    sender.cancel_session(static_cast<engine::SessionId>(target_id));
    return true;
  }
  if (signal == Signal::kTerminate && target.options_.terminate) target.options_.terminate();
  target.transaction_.Interrupt();
  return true;
}

}  // namespace hexad::sql
