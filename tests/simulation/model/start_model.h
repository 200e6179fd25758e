// One copy: whether it may call itself verified when it starts on any earlier state of its disk (I6).
#pragma once

#include <algorithm>
#include <string>

#include "simulation/model/state_search.h"

namespace hexad::simulation {

struct StartModel {
  // At most 7.
  int max_start_count = 3;
  bool has_second_machine = true;
  bool has_etcd_rollback = false;
  // A start may end after adding its run id to the marker, with its etcd write still in flight.
  bool has_interrupted_starts = false;
  // The others change a rule, to show what it prevents.
  bool has_run_id = true;
  // Of the run id, in etcd.
  bool checks_registration = true;
  bool has_compare_and_swap = true;
  // Otherwise only a verified process leaves evidence.
  bool has_disk_flag = false;
  bool has_stop_record = false;

  struct Disk {
    uint8_t position, record_count, is_flag_clear, run_id;
  };  // The flag means "verified before".
  struct Evidence {
    [[nodiscard]] bool NamesRun(int id) const { return is_present && (run_id == id || (starting_runs & GetBit(id))); }

    uint8_t is_present, position, run_id, starting_runs;
  };  // A marker or a clean-stop record.
  struct State {
    Disk disk;
    Evidence marker, other_marker, stop_record, earlier_record;
    uint8_t is_stopped, is_unverified, acknowledged_count, start_count, registered_run_id;
    uint8_t late_run_id, late_expected_run_id;  // An etcd write in flight.
    uint8_t disk_history[64];                   // A bit for each state that the disk has had.
  };

  [[nodiscard]] uint64_t GetFingerprint(const State& state) const { return HashBytes(state); }
  bool NormalizeState(State& state) const {
    const Disk& disk = state.disk;
    if (disk.position > 3 || disk.record_count > 2) return false;
    state.disk_history[0] |= 1;
    state.disk_history[disk.record_count | disk.is_flag_clear << 2 | disk.run_id << 3] |= GetBit(disk.position);
    return true;
  }
  [[nodiscard]] std::string FindViolation(const State& state) const {
    const bool is_old = !state.is_unverified && state.disk.record_count < state.acknowledged_count;
    return is_old ? "lost: the copy is verified, and lacks a commit that it acknowledged" : "";
  }
  [[nodiscard]] Evidence GetEvidence(const State& state) const {
    return has_disk_flag || !state.is_unverified ? Evidence{true, state.disk.position, state.disk.run_id, 0}
                                                 : Evidence{};
  }

  void ListSteps(const State& state, const StepVisitor<State>& try_step) const {
    const bool is_running = !state.is_stopped, is_current = state.disk.record_count == state.acknowledged_count;
    try_step(is_running, {"syncs a WAL entry that is never committed"}, [](State& next) { ++next.disk.position; });
    try_step(is_running && is_current, {"syncs and acknowledges a commit"}, [&](State& next) {
      ++next.disk.position;
      next.acknowledged_count = ++next.disk.record_count;
      next.marker = GetEvidence(next);
    });
    try_step(is_running && state.is_unverified, {"reaches the PGCL and is verified"}, [&](State& next) {
      next.disk.position += state.acknowledged_count - std::exchange(next.disk.record_count, state.acknowledged_count);
      next.is_unverified = next.disk.is_flag_clear = false;
      next.marker = GetEvidence(next);
    });
    try_step(is_running, {"the process crashes"}, [](State& next) { next.is_stopped = true; });
    try_step(true, {"the machine reboots"}, [](State& next) {
      next.is_stopped = true;
      next.marker = {};
    });
    try_step(is_running && has_stop_record, {"stops cleanly"}, [&](State& next) {
      next.is_stopped = true;
      next.stop_record = GetEvidence(state);
      if (has_etcd_rollback) next.earlier_record = next.stop_record;
    });
    try_step(!is_running && has_second_machine, {"the node moves to the other machine"},
             [](State& next) { std::swap(next.marker, next.other_marker); });
    try_step(has_etcd_rollback, {"etcd rolls back to its first state, or to the last clean stop"}, [](State& next) {
      next.stop_record = next.earlier_record;
      next.registered_run_id = next.earlier_record.run_id;
    });
    try_step(state.late_run_id != 0, {"the etcd write of an interrupted start arrives"}, [&](State& next) {
      if (!has_compare_and_swap || state.registered_run_id == state.late_expected_run_id) {
        next.registered_run_id = state.late_run_id;
      }
      next.late_run_id = next.late_expected_run_id = 0;
    });
    for (int code = 0; !is_running && state.start_count < max_start_count && code < 512; ++code) {
      if (!(state.disk_history[code / 8] & GetBit(code % 8))) continue;
      const Disk disk{static_cast<uint8_t>(code & 7), static_cast<uint8_t>(code >> 3 & 3),
                      static_cast<uint8_t>(code >> 5 & 1), static_cast<uint8_t>(code >> 6)};
      const auto is_match = [&](Evidence evidence) {
        return evidence.NamesRun(disk.run_id) && (!checks_registration || evidence.NamesRun(state.registered_run_id));
      };
      const bool is_stop_match = is_match(state.stop_record) && disk.position == state.stop_record.position;
      const bool is_verified = !disk.is_flag_clear && (is_match(state.marker) || is_stop_match);
      const bool is_lost = disk.position < std::max(state.marker.position, state.stop_record.position);
      for (const bool has_written : {false, true}) {
        try_step(has_interrupted_starts && !is_lost,
                 {"a start ends {0} its writes, at WAL position {1}", has_written ? "after" : "before", disk.position},
                 [&](State& next) {
                   next.disk = disk;
                   next.is_unverified = !is_verified;
                   next.marker.starting_runs |= GetBit(++next.start_count);
                   if (!is_verified) next.marker = {};
                   if (has_written) {
                     next.registered_run_id = next.disk.run_id = next.start_count;
                     ++next.disk.position;
                   } else {
                     next.late_run_id = next.start_count;
                     next.late_expected_run_id = state.registered_run_id;
                   }
                 });
      }
      try_step(!is_lost,
               {"starts {0} on a disk at WAL position {1}", is_verified ? "verified" : "unverified", disk.position},
               [&](State& next) {
                 next.disk = {disk.position, disk.record_count, has_disk_flag && !is_verified, 0};
                 next.registered_run_id = next.disk.run_id = ++next.start_count * has_run_id;
                 next.is_stopped = false;
                 next.is_unverified = !is_verified;
                 next.stop_record = {};
                 next.marker = GetEvidence(next);
               });
    }
  }
};

}  // namespace hexad::simulation
