#include "backup/archiver/user_history.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "backup/catalog.h"

namespace hexad::backup {
namespace {

bool HaveSameUsers(const pb::UserSet& left, const pb::UserSet& right) {
  return std::ranges::equal(left.users(), right.users(), [](const pb::User& one, const pb::User& other) {
    return google::protobuf::util::MessageDifferencer::Equals(one, other);
  });
}

}  // namespace

void UserHistory::AddReading(const metadata::UserView& view, Lsn position) {
  std::map<std::string, pb::User> users;
  for (const pb::User& user : view.users) users[user.name()] = user;
  // Newest first.
  std::vector<pb::UserSet> new_sets;
  const auto add_set = [&](uint64_t commit_lsn, int64_t time_us) {
    pb::UserSet& user_set = new_sets.emplace_back();
    // The change came after the previous reading, too.
    user_set.set_lsn(std::max(commit_lsn, read_lsn_.GetValue()));
    user_set.set_time_us(time_us);
    for (const auto& [name, user] : users) *user_set.add_users() = user;
  };
  // A rebuild of etcd resets the count.
  const uint64_t count = view.changes.count();
  const uint64_t new_count = count >= change_count_ ? count - change_count_ : count;
  for (const pb::UserChange& change : view.changes.changes() | std::views::reverse) {
    if (new_sets.size() == new_count) break;
    add_set(change.commit_lsn(), change.time_us());
    if (change.has_previous()) {
      users[change.name()] = change.previous();
    } else {
      users.erase(change.name());
    }
  }
  add_set(0, 0);
  for (pb::UserSet& user_set : new_sets | std::views::reverse) {
    if (sets_.empty() || !HaveSameUsers(sets_.back(), user_set)) sets_.push_back(std::move(user_set));
  }
  change_count_ = count;
  read_lsn_ = position;
}

void UserHistory::AddSets(const pb::Catalog& history, pb::LogEntry& entry) const {
  const uint64_t archived_lsn = GetHead(history).lsn();
  const pb::UserSet* previous = history.user_sets().empty() ? nullptr : &*history.user_sets().rbegin();
  for (size_t index = 0; index < sets_.size(); ++index) {
    const pb::UserSet& user_set = sets_[index];
    if (previous != nullptr && user_set.lsn() >= entry.log_run().last().lsn()) break;
    const bool is_newest = index + 1 == sets_.size();
    if (!is_newest && sets_[index + 1].lsn() < entry.log_run().begin_lsn()) continue;
    // Another archiver may have stored newer users than this one has read.
    const bool may_be_outdated = is_newest && read_lsn_.GetValue() < archived_lsn && previous != nullptr &&
                                 user_set.time_us() <= previous->time_us();
    if (previous != nullptr && (may_be_outdated || HaveSameUsers(*previous, user_set))) continue;
    pb::UserSet& added = *entry.add_user_sets() = user_set;
    // A change whose position is unknown must not alter the archived points.
    const uint64_t min_lsn = user_set.time_us() == 0 ? archived_lsn : 0;
    added.set_lsn(previous == nullptr ? 0 : std::max({user_set.lsn(), previous->lsn(), min_lsn}));
    previous = &added;
  }
}

void UserHistory::TrimUpTo(Lsn archived_lsn) {
  while (sets_.size() > 1 && sets_[1].lsn() < archived_lsn.GetValue()) sets_.pop_front();
}

}  // namespace hexad::backup
