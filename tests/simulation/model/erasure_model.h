// One node with two data directories: when it erases a copy, and which etcd it accepts. The controller places copies on
// the registered directory and removes them, its snapshots arrive late, and etcd is once replaced by a backup and then
// put back. No copy that the current etcd lists may be erased, and that etcd must accept the directory.
#pragma once

#include <string>

#include "metadata/history.h"
#include "simulation/model/state_search.h"

namespace hexad::simulation {

struct ErasureModel {
  // How a node tells that an etcd is older than its directory.
  enum class EtcdCheck { kHistory, kRevision, kNone };

  // The other values of these two show what the rules prevent.
  EtcdCheck etcd_check = EtcdCheck::kHistory;
  bool does_registration_invalidate_other_disks = false;

  static constexpr int kMaxRevision = 4;
  // A restore ends a term, so the run has three: before the backup starts, on the backup, and afterwards.
  enum Phase : uint8_t { kBeforeRestore, kOnBackup, kAfterRestore, kPhaseCount };

  struct Etcd {
    uint8_t revision;
    // For each term, the revision of its last membership change.
    uint8_t term_ends[kPhaseCount];
    // The node's copy; 0 if it has none.
    uint8_t copy_id;
    uint8_t copy_directory;
    uint8_t registered_directory;
  };
  struct Directory {
    uint8_t copy_id;
    // The newest change that the node has acted on.
    uint8_t term;
    uint8_t change_revision;
    uint8_t revision;
    // The node cannot see these. A directory that is not ahead of the backup may rightly follow it.
    uint8_t erased_copy_ids;
    uint8_t may_follow_backup;
  };
  struct State {
    Etcd etcd;
    // The backup, or the current etcd while the backup runs.
    Etcd stopped_etcd;
    Etcd delayed_snapshot;
    Directory directories[2];
    uint8_t phase;
    uint8_t copy_count;
    uint8_t is_running;
    uint8_t mounted_directory;
  };

  [[nodiscard]] uint64_t GetFingerprint(const State& state) const { return HashBytes(state); }
  bool NormalizeState(const State& state) const { return state.etcd.revision <= kMaxRevision && state.copy_count <= 2; }

  [[nodiscard]] bool IsAccepted(const Directory& directory, const Etcd& etcd) const {
    if (etcd_check != EtcdCheck::kHistory) return etcd_check == EtcdCheck::kNone || etcd.revision >= directory.revision;
    const auto make_position = [](int term, int revision) {
      pb::MetadataPosition position;
      position.set_term_id(term + 1);
      position.set_revision(revision);
      return position;
    };
    pb::MetadataHistory history;
    for (int term = 0; term < kPhaseCount; ++term) {
      if (etcd.term_ends[term] != 0) *history.add_term_ends() = make_position(term, etcd.term_ends[term]);
    }
    return metadata::ContainsPosition(history, make_position(directory.term, directory.change_revision));
  }

  [[nodiscard]] std::string FindViolation(const State& state) const {
    const Etcd& current = state.phase == kOnBackup ? state.stopped_etcd : state.etcd;
    for (int index = 0; index < 2; ++index) {
      const Directory& directory = state.directories[index];
      if (directory.may_follow_backup) continue;
      if (current.copy_directory == index && (directory.erased_copy_ids & GetBit(current.copy_id))) {
        return "erased: a copy that is still a member is gone";
      }
      if (!IsAccepted(directory, current)) return "locked out: an intact directory refuses the current etcd";
    }
    return "";
  }

  static void ReplaceCopy(Directory& directory, uint8_t copy_id) {
    if (directory.copy_id != 0 && directory.copy_id != copy_id) directory.erased_copy_ids |= GetBit(directory.copy_id);
    directory.copy_id = copy_id;
  }

  static void InstallView(State& state, const Etcd& view) {
    Directory& directory = state.directories[state.mounted_directory];
    ReplaceCopy(directory, view.copy_directory == state.mounted_directory ? view.copy_id : 0);
    directory.revision = view.revision;
    for (uint8_t term = 0; term < kPhaseCount; ++term) {
      if (view.term_ends[term] == 0) continue;
      directory.term = term;
      directory.change_revision = view.term_ends[term];
    }
  }

  void ListSteps(const State& state, const StepVisitor<State>& try_step) const {
    try_step(true, {"a lease is renewed"}, [](State& next) { ++next.etcd.revision; });
    for (const bool is_removal : {true, false}) {
      try_step(true, {is_removal ? "the controller removes the copy" : "the controller places a new copy"},
               [&](State& next) {
                 next.etcd.term_ends[state.phase] = ++next.etcd.revision;
                 next.etcd.copy_id = is_removal ? 0 : ++next.copy_count;
                 next.etcd.copy_directory = is_removal ? 0 : state.etcd.registered_directory;
               });
    }
    try_step(true, {"the controller sends a snapshot"}, [](State& next) { next.delayed_snapshot = next.etcd; });
    for (const Etcd* view : {&state.etcd, &state.delayed_snapshot}) {
      const Directory& directory = state.directories[state.mounted_directory];
      try_step(state.is_running && view->revision > directory.revision && IsAccepted(directory, *view),
               {"the node installs revision {1}", "", view->revision}, [&](State& next) { InstallView(next, *view); });
    }
    try_step(true, {"the node stops"}, [](State& next) { next.is_running = next.mounted_directory = 0; });
    for (const uint8_t index : {0, 1}) {
      try_step(!state.is_running && IsAccepted(state.directories[index], state.etcd),
               {"the node starts on directory {1}", "", index}, [&](State& next) {
                 if (does_registration_invalidate_other_disks && state.etcd.registered_directory != index) {
                   ReplaceCopy(next.directories[index], 0);
                 }
                 next.is_running = 1;
                 next.mounted_directory = next.etcd.registered_directory = index;
                 ++next.etcd.revision;
                 InstallView(next, next.etcd);
               });
    }
    try_step(state.phase == kBeforeRestore, {"etcd is backed up"}, [](State& next) { next.stopped_etcd = next.etcd; });
    try_step(state.phase != kAfterRestore,
             {state.phase == kBeforeRestore ? "etcd is replaced by the backup" : "the current etcd is put back"},
             [&](State& next) {
               for (Directory& directory : next.directories) {
                 directory.may_follow_backup |=
                     state.phase == kBeforeRestore &&
                     directory.change_revision <= state.stopped_etcd.term_ends[kBeforeRestore];
               }
               std::swap(next.etcd, next.stopped_etcd);
               if (++next.phase == kAfterRestore) next.stopped_etcd = {};
             });
  }
};

}  // namespace hexad::simulation
