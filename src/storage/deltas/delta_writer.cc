#include "storage/deltas/delta_writer.h"

#include <algorithm>

#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/deltas/delta_file.h"
#include "storage/deltas/delta_loader.h"

namespace hexad::storage {
namespace {

// The copies are checked this many times in `max_redo_age`, but at least once in kMaxCheckPeriodCount maintenance
// periods.
constexpr int kChecksPerRedoAge = 8;
constexpr int kMaxCheckPeriodCount = 10;
// A round includes the copies that are due to this degree.
constexpr double kNearlyDueRatio = 0.5;
// Overlaps the syncs of small files.
constexpr size_t kConcurrentCopyCount = 4;

}  // namespace

void DeltaWriter::Start() {
  Spawn([this] {
    const StorageOptions& options = store_.GetOptions();
    const Duration period = std::clamp(options.max_redo_age / kChecksPerRedoAge, options.maintenance_period,
                                       kMaxCheckPeriodCount * options.maintenance_period);
    while (true) {
      Sleep(period);
      FlushDueCopies();
      for (const CopyPointer& copy : store_.ListCopies()) ReplaceDamagedFiles(copy);
    }
  });
}

Lsn DeltaWriter::GetFlushLimit(const SegmentCopy& copy) const {
  if (!copy.HasPages() || !copy.HasLoadedDeltas()) return {};
  return copy.chain.FindChunkEnd(std::min({copy.indexed_lsn, copy.chain.GetScl(), store_.GetEpochs().GetDurableLsn()}));
}

bool DeltaWriter::IsDue(const DeltaPolicy& policy, const SegmentCopy& copy, double ratio) const {
  const ChunkChain& chain = copy.chain;
  const Lsn limit = GetFlushLimit(copy);
  if (limit <= chain.GetBase()) return false;
  const bool is_held = store_.GetEpochs().GetMaterializableLsn(copy) <= chain.GetBase();
  if (is_held && !has_writer_()) return false;
  const bool is_preferred = is_held || policy.PrefersDeltas(copy);
  if (!is_preferred && !policy.HasLongJobs()) return false;
  if (!is_preferred) ratio *= kOverdueFactor;
  const StorageOptions& options = store_.GetOptions();
  if (GetTime() - copy.wal_release_time > ratio * options.max_redo_age) return true;
  const Wal& wal = store_.GetWal();
  const WalFileNumber first_file =
      std::max(wal.FindFileWithin(static_cast<uint64_t>(ratio * static_cast<double>(options.max_replay_bytes))),
               is_preferred ? wal.GetFirstIntactFile() : 0);
  const WalFileNumber oldest_file = chain.GetOldestFile(chain.GetBase());
  return oldest_file < first_file && chain.GetOldestFile(limit) > oldest_file;
}

void DeltaWriter::FlushDueCopies() {
  const DeltaPolicy policy(store_);
  if (!policy.CanWriteDeltas()) return;
  std::vector<CopyDeltas> round;
  bool has_due_copy = false;
  for (const auto& [segment, copy] : store_.GetCopies()) {
    if (GetFlushLimit(*copy) <= copy->chain.GetBase()) copy->wal_release_time = GetTime();
    if (copy->is_writing_deltas || !IsDue(policy, *copy, kNearlyDueRatio)) continue;
    round.push_back({copy});
    has_due_copy = has_due_copy || IsDue(policy, *copy, 1);
  }
  if (!has_due_copy) return;
  for (const CopyDeltas& entry : round) entry.copy->is_writing_deltas = true;
  RunConcurrently(round.size(), kConcurrentCopyCount, [&](size_t index) {
    SegmentCopy& copy = *round[index].copy;
    // Only a file's end can become the page base, so one ends where the held redo begins. That redo is flushed only
    // once it is due itself.
    const Lsn materializable_lsn = store_.GetEpochs().GetMaterializableLsn(copy);
    const bool is_held = materializable_lsn <= copy.chain.GetBase();
    if (is_held && !IsDue(DeltaPolicy(store_), copy, kNearlyDueRatio)) return;
    round[index].files =
        WriteRecords(copy, std::min(GetFlushLimit(copy), is_held ? Lsn::GetMax() : materializable_lsn));
    if (is_held && !round[index].files.empty()) RecordProbe("storage.held_redo_flushed");
  });
  store_.GetManifests().CommitDeltas(round);
  for (const CopyDeltas& entry : round) entry.copy->is_writing_deltas = false;
}

void DeltaWriter::FlushCopy(const CopyPointer& copy) {
  const CopyDeltas entry{copy, WriteRecords(*copy, GetFlushLimit(*copy))};
  store_.GetManifests().CommitDeltas({&entry, 1});
}

std::vector<pb::DeltaFileRecord> DeltaWriter::WriteRecords(SegmentCopy& copy, Lsn target) {
  std::vector<pb::DeltaFileRecord> files;
  // A materialization or a transfer may raise the base meanwhile, and a cut beyond the fault model may lower the limit.
  for (Lsn begin = copy.chain.GetBase(); begin < target && target <= GetFlushLimit(copy);) {
    const ChainPoint end =
        copy.chain.FindPoint(copy.chain.FindRunEnd(begin, target, store_.GetOptions().max_delta_bytes));
    const std::optional<pb::DeltaFileRecord> file =
        WriteFile(copy, EncodeDelta(copy, begin, end), SpaceUse::kPageWrite);
    if (!file) break;
    RecordProbe("storage.delta_flushed");
    files.push_back(*file);
    begin = std::max(end.lsn, copy.chain.GetBase());
  }
  return files;
}

bool DeltaWriter::AppendDeltas(const CopyPointer& copy, std::span<const Delta> deltas, SpaceUse space_use) {
  CopyDeltas entry{copy};
  for (const Delta& delta : deltas) {
    const std::optional<pb::DeltaFileRecord> file = WriteFile(*copy, delta, space_use);
    if (!file) break;
    entry.files.push_back(*file);
  }
  store_.GetManifests().CommitDeltas({&entry, 1});
  for (const Delta& delta : deltas.first(entry.files.size())) {
    if (copy->manifest_base.lsn < delta.end.lsn) return false;
    const absl::Status status = IndexDelta(store_, *copy, delta.begin, delta.end.lsn, delta.contents);
    HEXAD_CHECK(status.ok(), "AppendDeltas got a delta that was not validated: {}", GetMessage(status));
  }
  return entry.files.size() == deltas.size();
}

void DeltaWriter::ReplaceDamagedFiles(const CopyPointer& copy) {
  if (copy->deltas.GetDamagedFiles().empty() || copy->is_writing_deltas) return;
  copy->is_writing_deltas = true;
  CopyDeltas entry{copy};
  for (const Lsn end : std::set(copy->deltas.GetDamagedFiles())) {
    const DeltaList::Entry* damaged = copy->deltas.FindFileUpTo(end);
    if (damaged == nullptr || damaged->GetEndLsn() != end || !copy->HasPages() || copy->indexed_lsn < end) continue;
    const Delta delta = EncodeDelta(*copy, std::max(damaged->GetBegin(), copy->GetPageBase().lsn), damaged->GetEnd());
    if (const std::optional<pb::DeltaFileRecord> file = WriteFile(*copy, delta, SpaceUse::kCleaning)) {
      RecordProbe("storage.delta_replaced");
      entry.files.push_back(*file);
    }
  }
  store_.GetManifests().CommitDeltas({&entry, 1});
  copy->is_writing_deltas = false;
}

Delta DeltaWriter::EncodeDelta(const SegmentCopy& copy, Lsn begin, ChainPoint end) const {
  HEXAD_CHECK(copy.GetPageBase().lsn <= begin && begin < end.lsn && end.lsn <= copy.indexed_lsn);
  const DeltaSource source(copy.segment, copy.redo, begin, end);
  Delta delta;
  RunOnLoop(background_loop_, [&] { delta = source.EncodeDelta(); });
  return delta;
}

std::optional<pb::DeltaFileRecord> DeltaWriter::WriteFile(SegmentCopy& copy, const Delta& delta, SpaceUse space_use) {
  if (!store_.GetDiskSpace().TryConsume(space_use, GetDeltaFileBytes(delta))) return std::nullopt;
  const uint64_t number = copy.deltas.AllocateFileNumber();
  absl::StatusOr<pb::DeltaFileRecord> file;
  RunOnLoop(background_loop_,
            [&] { file = WriteDeltaFile(store_.GetEnvironment(), store_.GetOptions(), copy.id, number, delta); });
  if (!file.ok()) return std::nullopt;
  written_bytes_ += GetDeltaFileBytes(delta);
  return *std::move(file);
}

}  // namespace hexad::storage
