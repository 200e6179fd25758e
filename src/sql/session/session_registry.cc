#include "sql/session/session_registry.h"

#include <limits>

namespace hexad::sql {
namespace {

bool HasAccess(const std::optional<std::string>& restriction, const SessionOptions& target) {
  return !restriction || *restriction == target.user;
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

std::vector<SessionActivity> SessionRegistry::ListSessions(const std::optional<std::string>& restriction) {
  std::vector<SessionActivity> sessions;
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, entry] : entries_) {
    const std::scoped_lock entry_lock(entry->mutex_);
    sessions.push_back(entry->activity_);
    if (!HasAccess(restriction, entry->options_)) sessions.back().query = "<insufficient privilege>";
  }
  return sessions;
}

SessionRegistry::SignalResult SessionRegistry::SendSignal(const SessionOptions& sender,
                                                          const std::optional<std::string>& restriction,
                                                          int64_t target_id, Signal signal) {
  std::unique_lock lock(mutex_);
  const auto found = entries_.find(target_id);
  if (found == entries_.end()) return SignalResult::kNoSession;
  Entry& target = *found->second;
  if (!HasAccess(restriction, target.options_)) return SignalResult::kRefused;
  if (signal == Signal::kCancel && sender.cancel_session) {
    lock.unlock();
    sender.cancel_session(static_cast<engine::SessionId>(target_id));
    return SignalResult::kSent;
  }
  if (signal == Signal::kTerminate && target.options_.terminate) target.options_.terminate();
  target.transaction_.Interrupt();
  return SignalResult::kSent;
}

}  // namespace hexad::sql
