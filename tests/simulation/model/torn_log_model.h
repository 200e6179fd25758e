// Two segments: recovery's check that the log is complete, with no limit on faults.
#pragma once

#include <algorithm>
#include <bit>
#include <string>

#include "simulation/model/state_search.h"

namespace hexad::simulation {

struct TornLogModel {
  // Each of these changes a rule, to show what it prevents.
  bool has_check = true;
  // Compares the counts with the LSN's counter alone.
  bool counts_per_epoch = false;
  // Also counts records above the starting point.
  bool counts_at_scl = false;

  // Bit i of a mask is the volume's record i. `held` is what the best copy in each segment's read quorum has.
  struct State {
    uint8_t length, opened_length, heard_length, in_segment_b, transaction_ends, held, is_torn;
  };

  [[nodiscard]] uint64_t GetFingerprint(const State& state) const { return HashBytes(state); }
  bool NormalizeState(const State& state) const { return state.length <= 6; }
  [[nodiscard]] std::string FindViolation(const State& state) const {
    return state.is_torn ? "torn: the open log has a gap" : "";
  }

  void ListSteps(const State& state, const StepVisitor<State>& try_step) const {
    const auto get_prefix = [](int length) { return GetBit(length) - 1; };
    for (const char* segments : {"AB", "A", "B"}) {
      try_step(state.held == get_prefix(state.length), {"a transaction writes {0}", segments}, [&](State& next) {
        for (const char segment : std::string_view(segments)) next.in_segment_b |= (segment == 'B') << next.length++;
        next.held = get_prefix(next.length);
        next.transaction_ends |= GetBit(next.length - 1);
      });
    }
    for (int length = 0; length <= state.length; ++length) {
      try_step((state.transaction_ends << 1 | 1) & GetBit(length), {"the highest VDL heard is {1}", "", length},
               [&](State& next) { next.heard_length = length; });
      for (const bool is_b : {true, false}) {
        const Mask other_segment = is_b ? ~state.in_segment_b : state.in_segment_b;
        try_step(true, {"segment {0} loses its records above {1}", is_b ? "B" : "A", length},
                 [&](State& next) { next.held &= get_prefix(length) | other_segment; });
      }
    }
    const int start = std::max(state.opened_length, state.heard_length), base = counts_per_epoch * state.opened_length;
    const Mask counted = state.held & ~get_prefix(base) & get_prefix(counts_at_scl ? state.length : start);
    const int complete_length = std::countr_one(state.held | get_prefix(start));
    const int cut = std::bit_width(state.transaction_ends & get_prefix(complete_length));
    try_step(!has_check || std::popcount(counted) == start - base, {"recovery opens with {1} record(s)", "", cut},
             [&](State& next) {
               next.length = next.opened_length = next.heard_length = cut;
               for (uint8_t* mask : {&next.in_segment_b, &next.transaction_ends, &next.held}) *mask &= get_prefix(cut);
               next.is_torn = next.held != get_prefix(cut);
             });
  }
};

}  // namespace hexad::simulation
