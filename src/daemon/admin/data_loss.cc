#include "daemon/admin/data_loss.h"

#include "protocol/lsn.h"

namespace hexad {

std::string DescribeDataLoss(const pb::DataLoss& loss) {
  if (!loss.has_intact_lsn()) {
    return "some pages may be stored beyond the first missing record, so every shorter log would tear transactions";
  }
  const Lsn intact_lsn = Lsn::FromValue(loss.intact_lsn());
  const Lsn known_lsn = Lsn::FromValue(loss.known_lsn());
  const std::string extent = intact_lsn.GetEpoch() == known_lsn.GetEpoch()
                                 ? fmt::format("{} redo records", known_lsn.GetCounter() - intact_lsn.GetCounter())
                                 : "the redo of several epochs";
  return fmt::format("every commit after LSN {}: at least {}, up to LSN {}", intact_lsn, extent, known_lsn);
}

}  // namespace hexad
