// The cost of I6: in which states no commit can follow without an operator.
#include <gtest/gtest.h>

#include <algorithm>
#include <bit>

#include "absl/container/flat_hash_set.h"
#include "simulation/model/segment_model.h"

namespace hexad::simulation {
namespace {

using State = SegmentModel::State;
using Copy = SegmentModel::Copy;

constexpr int kCopyCount = 6;

// A destroyed copy's bit of `choices` means that it is known to be lost. A survivor's means a power loss.
State DestroyCopies(const SegmentModel& model, const State& origin, Mask destroyed, Mask choices, bool has_writer) {
  State start = origin;
  // The destroyed copies come first, as kReplaceCopy replaces copy 0.
  int destroyed_index = 0;
  int survivor_index = std::popcount(destroyed);
  for (int index = 0; index < kCopyCount; ++index) {
    const bool is_chosen = (choices & GetBit(index)) != 0;
    if ((destroyed & GetBit(index)) != 0) {
      start.copies[destroyed_index++] = {.is_lost = is_chosen, .is_destroyed = 1};
      continue;
    }
    Copy& copy = start.copies[survivor_index++];
    copy = is_chosen ? model.StartUnverified(origin, origin.copies[index]) : origin.copies[index];
    // As when every stream is opened again.
    std::ranges::fill(copy.acknowledged, 0);
  }
  for (int index = 0; index < 3; ++index) start.writers[index].is_crashed = !has_writer || 2 * index != start.epoch;
  return start;
}

bool CanCommit(const State& start, int destroyed_count, bool has_writer) {
  const SegmentModel model({.layout = destroyed_count == 3 ? kReplaceCopy : kSixVoters,
                            .recovery_count = start.claim_count + (has_writer ? 0 : 1),
                            .record_count = 2,
                            .has_faults = false,
                            .is_loss_permanent = true});
  // The origins append only each writer's first record.
  const auto find_commit = [](const State& state) {
    return ((state.writers[0].pgcl | state.writers[1].pgcl | state.writers[2].pgcl) & 0b101010) != 0 ? "commit" : "";
  };
  return !SearchStates(model, start, find_commit, SearchOrder::kDepthFirst).violation.empty();
}

// From every reachable state of six copies: destroys two or three, cuts the power of any survivors, and searches for a
// new commit. It takes two minutes.
TEST(AvailabilityModelTest, DISABLED_WaitsOnlyWithoutWriterAndThreeVerifiedCopiesForCopiesNotKnownToBeLost) {
  const SegmentModel model({});
  absl::flat_hash_set<uint64_t> origins;
  absl::flat_hash_set<uint64_t> starts;
  const auto check_start = [&](const State& origin, Mask destroyed, Mask choices, bool has_writer) {
    const State start = DestroyCopies(model, origin, destroyed, choices, has_writer);
    const int destroyed_count = std::popcount(destroyed);
    if (destroyed_count + std::popcount(model.SelectCopies(start, &Copy::is_old)) > 3 ||
        !starts.insert(model.GetFingerprint(start)).second) {
      return;
    }
    const int verified_count =
        kCopyCount - destroyed_count - std::popcount(model.SelectCopies(start, &Copy::is_unverified));
    const bool may_wait = !has_writer && verified_count < 3 && !IsSubset(destroyed, choices);
    EXPECT_TRUE(may_wait || CanCommit(start, destroyed_count, has_writer))
        << fmt::format("destroyed {:#b}, choices {:#b}, has_writer {}", destroyed, choices, has_writer);
  };
  const auto check_origin = [&](State origin) {
    SegmentModel::ResetAttempt(origin, SegmentModel::kRecovery);
    const bool is_new = origins.insert(model.GetFingerprint(origin)).second;
    for (Mask destroyed = 0; is_new && destroyed < GetBit(kCopyCount); ++destroyed) {
      for (Mask choices = 0; std::popcount(destroyed) / 2 == 1 && choices < GetBit(kCopyCount); ++choices) {
        check_start(origin, destroyed, choices, false);
        if (origin.epoch % 2 == 0) check_start(origin, destroyed, choices, true);
      }
    }
    return HasFailure() ? "blocked" : "";
  };
  EXPECT_EQ(SearchStates(model, State{}, check_origin, SearchOrder::kBreadthFirst).FormatCounterexample(), "");
  EXPECT_GE(starts.size(), 50'000);
}

}  // namespace
}  // namespace hexad::simulation
