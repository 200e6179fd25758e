#pragma once

#include <vector>

#include "engine/cache/frame_observer.h"
#include "simulation/cluster/observed_volume.h"
#include "simulation/cluster/shadow_log.h"
#include "simulation/random.h"

namespace hexad::simulation {

// Aborts the simulation unless these agree with the shadow log: each batched read's result, each frame that the writer
// loads, upgrades or changes while it is partial, and each frame that any server keeps at an attachment, a cut or its
// promotion. It can also delay reads and their replies, which hedging otherwise keeps short, and refuse a delayed read
// whose version has been replaced. The loops of one server process share it.
class CheckedVolume final : public ObservedVolume {
 public:
  CheckedVolume(Volume& target, ShadowLog& log, Random& random, double delay_probability);

  Lsn Append(const RedoTransaction& transaction) override;
  absl::Status ReadPage(PageId page_id, Lsn snapshot, Page& page, TimePoint deadline) override;
  void StartRead(PageId page_id, const std::optional<CellQuery>& query, Lsn min_snapshot, Page& page,
                 ReadCallback callback) override;

 private:
  static void CheckFrame(const Volume& volume, engine::FrameEvent event, PageId page_id, const Page& page);
  void CheckReadResult(PageId page_id, Lsn min_snapshot, const Page& page) const;
  // Zero for most calls.
  Duration DrawDelay();
  void StartDelayedReads();

  ShadowLog& log_;
  Random& random_;
  const double delay_probability_;
  // Their delay has passed. They wait briefly for another read, so that one batch has reads of different ages.
  std::vector<absl::AnyInvocable<void()>> delayed_reads_;
};

// A server's etcd client, which lets the shadow log read the cuts before a recovery can prune them.
class CutObserver final : public metadata::KeyValueStore {
 public:
  CutObserver(KeyValueStore& target, ShadowLog& log) : target_(target), log_(log) {}

  absl::StatusOr<metadata::KeyValueResult> Execute(const metadata::KeyValueTransaction& transaction,
                                                   TimePoint deadline) override;

 private:
  KeyValueStore& target_;
  ShadowLog& log_;
};

}  // namespace hexad::simulation
