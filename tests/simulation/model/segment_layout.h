#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/quorum.h"
#include "simulation/model/state_search.h"

namespace hexad::simulation {

inline constexpr int kMaxModelCopyCount = 10;

// The copies of one segment before and after a membership change. Bit i of a mask is copy i.
struct Layout {
  // One letter for each copy.
  std::string_view sites;
  Mask old_voters;
  Mask new_voters;
  Mask log_only_copies = 0;
};
inline constexpr Layout kSixVoters{"aabbcc", 0x3f, 0x3f};
inline constexpr Layout kTenVoters{"aabbccbbcc", 0x3ff, 0x3ff, 0x3c0};
inline constexpr Layout kReplaceCopy{"aabbcca", 0x3f, 0x7e};
inline constexpr Layout kReplaceSite{"aabbccaa", 0x3f, 0xfc};
inline constexpr Layout kAddLogOnlyVoters{"aabbccbbcc", 0x3f, 0x3ff, 0x3c0};
inline constexpr Layout kRemoveLogOnlyVoters{"aabbccbbcc", 0x3ff, 0x3f, 0x3c0};
inline constexpr Layout kRemoveOneLogOnlyVoter{"aabbccbbcc", 0x3ff, 0x1ff, 0x3c0};

// The steps of the change.
enum MembershipStep : uint8_t { kOld, kJoint, kNew };

// The production QuorumRule of each membership of a layout, over masks of the layout's copies.
class LayoutQuorums {
 public:
  explicit LayoutQuorums(const Layout& layout);

  [[nodiscard]] bool IsWriteQuorum(Mask copies, int membership) const;
  [[nodiscard]] bool IsNextWriteQuorum(Mask copies) const;
  [[nodiscard]] bool IsReadQuorum(Mask copies, int membership) const;
  [[nodiscard]] bool IsTrustedReadQuorum(Mask repliers, Mask unverified, Mask lost, int membership) const;

  // These do not use the production code.

  // At most two from a site (I4).
  [[nodiscard]] int CountVotes(Mask copies) const { return vote_counts_[copies]; }
  [[nodiscard]] Mask GetReadVoters(int membership) const {
    return membership == kNew ? layout_.new_voters : layout_.old_voters;
  }
  // The definition in I6: `repliers` are a read quorum without any `excluded_count` of those that are `unverified`.
  [[nodiscard]] bool IsReadQuorumWithout(Mask repliers, Mask unverified, int excluded_count, int membership) const;

 private:
  Layout layout_;
  std::array<QuorumRule, 3> rules_;
  // By membership, and then by mask.
  std::array<std::vector<MemberSet>, 3> member_sets_;
  std::vector<int> vote_counts_;
};

}  // namespace hexad::simulation
