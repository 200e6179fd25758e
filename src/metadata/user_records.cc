// ClusterStore's records of database users.
#include "metadata/cluster_store.h"
#include "metadata/etcd_authorization.h"
#include "metadata/keys.h"
#include "metadata/utf8.h"
#include "protocol/lsn.h"
#include "runtime/event_loop.h"

namespace hexad::metadata {
namespace {

constexpr int kMaxUserChangeCount = 100;

absl::Status MakeNoUserError(const std::string& name) {
  return MakeError(absl::StatusCode::kNotFound, "there is no user {:?}", name);
}

// `result` begins with the reads of kUserPrefix and kVolumeKey.
absl::Status CheckVolumeExists(const KeyValueResult& result) {
  if (!result.reads[1].empty()) return absl::OkStatus();
  return absl::UnavailableError("etcd has no volume: the cluster is new, or awaits `hexad metadata rebuild`");
}

// A restore and a rebuild replace the users when they create the volume. The second read of `result` is that of
// kVolumeKey, and its last two are those of kRestoreKey and kRebuildKey.
absl::Status CheckUsersAreEditable(const KeyValueResult& result) {
  const bool is_restored = !result.reads[result.reads.size() - 2].empty();
  if (!result.reads[1].empty() || (!is_restored && result.reads.back().empty())) return absl::OkStatus();
  return MakeError(absl::StatusCode::kUnavailable, "etcd has no volume, and no users, until {} has finished",
                   is_restored ? "the restore" : "`hexad metadata rebuild`");
}

// `result` begins with the read of kUserPrefix.
absl::StatusOr<std::vector<pb::User>> ParseUsers(const KeyValueResult& result) {
  std::vector<pb::User> users;
  for (const KeyValue& entry : result.reads[0]) {
    // Release 0.2.0 stored such a user, who has never been able to log in.
    if (!IsValidUtf8(entry.key)) continue;
    HEXAD_RETURN_IF_ERROR(ParseRecord(entry, users.emplace_back()));
  }
  return users;
}

// Appends the change that replaces the user in `result`, which has the reads of that user, kVolumeKey and kLeaseKey.
absl::Status AddUserChange(const std::string& name, const KeyValueResult& result, pb::UserChanges& changes) {
  pb::VolumeRecord volume;
  pb::Lease lease;
  HEXAD_RETURN_IF_ERROR(ParseOptionalRecord(result.reads[1], volume).status());
  HEXAD_RETURN_IF_ERROR(ParseOptionalRecord(result.reads[2], lease).status());
  if (changes.changes_size() == kMaxUserChangeCount) changes.mutable_changes()->DeleteSubrange(0, 1);
  changes.set_count(changes.count() + 1);
  pb::UserChange& change = *changes.add_changes();
  change.set_name(name);
  const uint64_t commit_lsn = std::max(volume.commit_lsn(), lease.commit_lsn());
  // A rebuilt etcd has no commit LSN until a writer has opened the volume. Every commit so far is of an earlier epoch.
  change.set_commit_lsn(commit_lsn != 0 ? commit_lsn : Lsn(volume.volume_epoch().epoch(), 0).GetValue());
  // A store that never suspends is also used outside a loop. The time is then unknown.
  if (const EventLoop* loop = EventLoop::GetCurrent()) {
    change.set_time_us(loop->GetClock().GetWallTime().time_since_epoch().count());
  }
  return result.reads[0].empty() ? absl::OkStatus() : ParseRecord(result.reads[0].front(), *change.mutable_previous());
}

}  // namespace

absl::StatusOr<std::vector<pb::User>> ClusterStore::ListUsers(TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result,
                         Execute({.reads = {{kUserPrefix, true}, {kVolumeKey}}}, deadline));
  HEXAD_RETURN_IF_ERROR(CheckVolumeExists(result));
  return ParseUsers(result);
}

absl::StatusOr<std::vector<pb::User>> ClusterStore::ListEditableUsers(TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(
      const KeyValueResult result,
      Execute({.reads = {{kUserPrefix, true}, {kVolumeKey}, {kRestoreKey}, {kRebuildKey}}}, deadline));
  HEXAD_RETURN_IF_ERROR(CheckUsersAreEditable(result));
  return ParseUsers(result);
}

absl::StatusOr<UserView> ClusterStore::ReadUsers(TimePoint deadline) {
  HEXAD_ASSIGN_OR_RETURN(const KeyValueResult result,
                         Execute({.reads = {{kUserPrefix, true}, {kVolumeKey}, {kUserChangesKey}}}, deadline));
  HEXAD_RETURN_IF_ERROR(CheckVolumeExists(result));
  UserView view;
  HEXAD_ASSIGN_OR_RETURN(view.users, ParseUsers(result));
  HEXAD_RETURN_IF_ERROR(ParseOptionalRecord(result.reads[2], view.changes).status());
  return view;
}

absl::Status ClusterStore::CreateInitialUser(const std::string& scram_verifier, TimePoint deadline) {
  pb::User user;
  user.set_name(std::string(kInitialUserName));
  user.set_scram_verifier(scram_verifier);
  const std::string key = kUserPrefix + user.name();
  const absl::Status status =
      Execute({.comparisons = {{key, 0}}, .writes = {{key, user.SerializeAsString()}}}, deadline).status();
  return absl::IsAborted(status) ? absl::OkStatus() : status;
}

absl::Status ClusterStore::CreateUser(const pb::User& user, TimePoint deadline) {
  return UpdateUser(user.name(), deadline, [&user](std::optional<pb::User>& stored_user) {
    if (stored_user) return MakeError(absl::StatusCode::kAlreadyExists, "user {} already exists", user.name());
    stored_user = user;
    return absl::OkStatus();
  });
}

absl::Status ClusterStore::SaveUser(const pb::User& user, TimePoint deadline) {
  return UpdateUser(user.name(), deadline, [&user](std::optional<pb::User>& stored_user) {
    if (!stored_user || stored_user->id() != user.id()) return MakeNoUserError(user.name());
    stored_user = user;
    return absl::OkStatus();
  });
}

absl::Status ClusterStore::RemoveUser(const std::string& name, TimePoint deadline) {
  if (!IsValidUtf8(name)) return MakeNoUserError(name);
  return UpdateUser(name, deadline, [&name](std::optional<pb::User>& stored_user) {
    return std::exchange(stored_user, std::nullopt) ? absl::OkStatus() : MakeNoUserError(name);
  });
}

absl::Status ClusterStore::UpdateUser(const std::string& name, TimePoint deadline,
                                      absl::FunctionRef<absl::Status(std::optional<pb::User>&)> edit) {
  const std::string key = kUserPrefix + name;
  while (true) {
    HEXAD_ASSIGN_OR_RETURN(
        const KeyValueResult result,
        Execute({.reads = {{key}, {kVolumeKey}, {kLeaseKey}, {kUserChangesKey}, {kRestoreKey}, {kRebuildKey}}},
                deadline));
    HEXAD_RETURN_IF_ERROR(CheckUsersAreEditable(result));
    std::optional<pb::User> user;
    HEXAD_ASSIGN_OR_RETURN(const Revision revision, ParseOptionalRecord(result.reads[0], user.emplace()));
    if (revision == 0 || user->is_removed()) user.reset();
    HEXAD_RETURN_IF_ERROR(edit(user));
    if (!user && name == kInitialUserName) {
      user.emplace().set_name(name);
      user->set_is_removed(true);
    }
    const KeyValueTransaction::Write write{key, user ? user->SerializeAsString() : "", /*is_deletion=*/!user};
    pb::UserChanges changes;
    HEXAD_ASSIGN_OR_RETURN(const Revision changes_revision, ParseOptionalRecord(result.reads[3], changes));
    HEXAD_RETURN_IF_ERROR(AddUserChange(name, result, changes));
    absl::Status status = Execute({.comparisons = {{key, revision}, {kUserChangesKey, changes_revision}},
                                   .writes = {write, {kUserChangesKey, changes.SerializeAsString()}}},
                                  deadline)
                              .status();
    if (!absl::IsAborted(status)) return status;
  }
}

}  // namespace hexad::metadata
