#include "protocol/log_only_base.h"

#include <array>

namespace hexad {

std::optional<ChainPoint> FindLogOnlyBase(const QuorumRule& rule, uint32_t membership_epoch,
                                          std::span<const pb::CopyStatus* const> statuses) {
  std::array<Lsn, kMaxMemberCount> durable_scls{};
  MemberSet counted = 0;
  for (size_t index = 0; index < statuses.size(); ++index) {
    const pb::CopyStatus* status = statuses[index];
    if (status == nullptr || (rule.GetFullCopies() & GetMemberBit(index)) == 0) continue;
    if (status->state() != pb::COPY_READY && status->state() != pb::COPY_UNVERIFIED) continue;
    // As for an acknowledgement (I10): a newer membership may drop this copy without passing these records on.
    if (status->membership_epoch() > membership_epoch) continue;
    counted |= GetMemberBit(index);
    durable_scls[index] = Lsn::FromValue(status->durable_scl());
  }
  if (!rule.IsWriteQuorum(counted)) return std::nullopt;
  const Lsn lsn = rule.GetQuorumLsn(std::span(durable_scls).first(statuses.size()));
  for (size_t index = 0; index < statuses.size(); ++index) {
    if ((counted & GetMemberBit(index)) != 0 && durable_scls[index] == lsn) {
      return ChainPoint{lsn, statuses[index]->durable_record_count()};
    }
  }
  return std::nullopt;
}

}  // namespace hexad
