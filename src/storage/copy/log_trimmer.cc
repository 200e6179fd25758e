#include "storage/copy/log_trimmer.h"

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/copy/divergence.h"

namespace hexad::storage {

void LogTrimmer::Start() {
  TrimLog();
  Spawn([this] {
    while (true) {
      while (FindUntrimmedCopy() == nullptr) store_.WaitForChange();
      TrimLog();
    }
  });
}

CopyPointer LogTrimmer::FindUntrimmedCopy() const {
  const auto entry = store_.GetCopies().find(kLogSegment);
  if (entry == store_.GetCopies().end() || !entry->second->IsUsable()) return nullptr;
  const EpochState& epochs = store_.GetEpochs();
  // After an accepted loss of commits, a node that returns can spread a VDL that is void.
  const bool is_untrimmed =
      entry->second->chain.GetBase() < epochs.GetDurableLsn() && epochs.CanStore(epochs.GetDurableLsn());
  return is_untrimmed ? entry->second : nullptr;
}

void LogTrimmer::TrimLog() {
  const CopyPointer copy = FindUntrimmedCopy();
  if (copy == nullptr) return;
  EpochState& epochs = store_.GetEpochs();
  const ChainPoint base = ChainPoint::FromUncountedLsn(epochs.GetDurableLsn());
  if (epochs.HasUnloggedReadPoints()) epochs.LogReadPoints();
  Wal& wal = store_.GetWal();
  wal.WaitUntilDurable(wal.GetAppendPosition());
  if (!copy->IsUsable() || !epochs.CanStore(base.lsn)) return;
  if (base.lsn > copy->chain.GetTail()) RecordProbe("storage.log_base_jump");
  copy->manifest_base = std::max(copy->manifest_base, base);
  copy->chain.AdvanceBase(base);
  CheckChain(store_, *copy);
  store_.AdvanceScls(wal.GetDurablePosition());
}

}  // namespace hexad::storage
