#include "storage/pages/materializer.h"

#include <algorithm>

#include "protocol/held_redo.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"
#include "storage/deltas/delta_policy.h"
#include "storage/held_space.h"
#include "storage/pages/page_image.h"
#include "storage/pages/redo_application.h"

namespace hexad::storage {
namespace {

// Pressure is the materializable backlog, as a fraction of the redo memory.
constexpr double kStartPressure = 0.45;
// Pacing ends here.
constexpr double kUrgentPressure = 0.7;
constexpr double kMinDelayPressure = 0.75;
// No higher, because a read must scan the WAL for chunks that do not fit in memory.
constexpr double kOverloadPressure = 1;
// While commits are blocked, an overloaded node admits this fraction of the redo that it materializes, and saves up at
// most this fraction of the redo memory.
constexpr uint64_t kAdmissionDivisor = 4;
// When other redo fills most of the memory, materialization starts at a lower pressure.
constexpr double kFullMemoryRatio = 0.75;
constexpr double kFullMemoryStartPressure = 0.05;

// Each node lowers the thresholds at which materialization starts by up to this fraction. The nodes of one machine
// receive the same load, and would otherwise all run the expensive start of a job at the same time.
constexpr double kMaxThresholdJitter = 0.2;

// Redo is materialized at least this much faster than it arrives.
constexpr double kMinSpeedRatio = 1.2;
// A job that starts late runs up to this many times faster, which makes up for the time that commits take.
constexpr double kMaxLateness = 2;
constexpr double kRateSmoothing = 0.1;
// While redo waits to be materialized, cleaning writes at most this many pages for each materialized one. Uniform
// updates need 0.7 at the default `max_garbage_ratio`.
constexpr size_t kMaxCleaningRatio = 3;
// The weight that the earlier jobs keep in the measured ratio, after each job.
constexpr double kJobDecay = 0.875;
// A materialization commits after about this many files, which frees those that it has superseded by then.
constexpr size_t kFilesPerCommit = 4;
constexpr size_t kReclaimingFilesPerCommit = 2;
// Sorting a copy's records is paced too. The nodes of one machine start together, and would take a core each.
constexpr Duration kMaxSortPause = 2ms;

// Bound the redo memory that is faulted in ahead of need.
constexpr size_t kMaxReserveBytes = size_t{64} << 20;
constexpr size_t kReserveDivisor = 8;
// A node with no redo waits this many further maintenance periods, or until a chunk arrives.
constexpr int kIdleSlowdown = 20;
// With the log segment, a busy node may get a frame only in every second period (protocol/frame_schedule.h).
constexpr double kMaxFrameGapPeriodCount = 2.5;
// A node that is far from every limit measures once it has received this much redo, or this fraction of its redo
// memory, and otherwise in one of this many periods.
constexpr uint64_t kMaxUnmeasuredBytes = uint64_t{1} << 20;
constexpr uint64_t kUnmeasuredMemoryDivisor = 64;
constexpr int kLightLoadSlowdown = 5;
// That interval is then at most this fraction of `max_redo_age`, and held redo at most this percentage of its limit.
constexpr int kMinMeasurementsPerRedoAge = 100;
constexpr uint32_t kMaxLightHeldPercent = 10;

constexpr int kIndexerPollsPerPeriod = 50;

// While the node is reclaiming disk space, redo is materialized this many times sooner.
constexpr int kReclaimingAgeDivisor = 32;
// Redo leaves the WAL only after all of its pages are written, so the free space should be this multiple of it.
constexpr uint64_t kBacklogSpaceFactor = 3;
// A backlog of over this fraction of that space is materialized in steps of that size, each of which frees WAL files.
constexpr uint64_t kStepSpaceDivisor = 2;

// Enough to overlap reading, computing and writing.
constexpr size_t kBatchConcurrency = 3;

}  // namespace

Materializer::Materializer(CopyStore& store, PageCache& cache, const StorageOptions& options,
                           EventLoop& background_loop, std::function<bool()> has_writer)
    : store_(store),
      cache_(cache),
      options_(options),
      background_loop_(background_loop),
      has_writer_(std::move(has_writer)) {}

void Materializer::Start() {
  store_.GetEnvironment().PreferThroughput(background_loop_);
  Spawn([this] { RunMaintenance(); });
  Spawn([this] { RunJobs(); });
}

void Materializer::RunMaintenance() {
  RedoBlockPool& pool = store_.GetBlockPool();
  for (int period_count = 1;; period_count = WaitForMeasurement()) {
    MeasureRedoRate(period_count);
    MeasureBacklog();
    MeasureDiskSpace();
    for (int count = 0; count < period_count; ++count) {
      pool.AdjustReserve(background_loop_, std::min(kMaxReserveBytes, options_.redo_memory_bytes / kReserveDivisor));
    }
    measurement_event_.Notify();
    // These wake-ups would be a large part of an idle node's cost.
    if (is_idle_ && backlog_.total_bytes == 0 && pool.GetPooledBytes() == 0) {
      store_.GetChunkLog().GetNewChunkEvent().Wait(GetTime() + kIdleSlowdown * options_.maintenance_period);
    }
  }
}

// In a large cluster, a node gets little redo, and measurements in every period would cost more than its frames.
int Materializer::WaitForMeasurement() {
  const TimePoint start_time = GetTime();
  const Duration period = options_.maintenance_period;
  const DiskSpaceMonitor& space = store_.GetDiskSpace();
  // An idle node has just been woken by its first chunk, or has waited already.
  const bool is_load_light = !is_idle_ && UsesLogSegment(store_.GetEpochs().GetVolumeEpoch()) &&
                             space.GetLevel() == pb::SPACE_SUFFICIENT && !space.IsReclaiming() &&
                             GetHeldPercent() <= kMaxLightHeldPercent && GetPressure() < kUrgentPressure &&
                             kMinMeasurementsPerRedoAge * kLightLoadSlowdown * period <= options_.max_redo_age;
  const uint64_t due_bytes =
      received_redo_bytes_ + std::min(kMaxUnmeasuredBytes, options_.redo_memory_bytes / kUnmeasuredMemoryDivisor);
  ChunkLog& log = store_.GetChunkLog();
  while (is_load_light && log.GetReceivedRedoBytes() < due_bytes &&
         log.GetNewChunkEvent().Wait(start_time + kLightLoadSlowdown * period)) {
  }
  SleepUntil(start_time + period);
  return std::clamp(static_cast<int>((GetTime() - start_time + period / 2) / period), 1, kLightLoadSlowdown);
}

void Materializer::MeasureBacklog() {
  const bool was_overloaded = GetPressure() > kOverloadPressure;
  backlog_ = {};
  for (const auto& [segment, copy] : store_.GetCopies()) {
    if (!copy->HasPages()) continue;
    const Lsn materializable_lsn = store_.GetEpochs().GetMaterializableLsn(*copy);
    if (materializable_lsn == copy->page_base.lsn) copy->materialization_time = GetTime();
    backlog_.total_bytes += copy->GetBacklogBytes();
    backlog_.held_bytes +=
        copy->GetRedoBytes(materializable_lsn, std::min(copy->chain.GetScl(), store_.GetEpochs().GetDurableLsn()));
    // A copy that waits for its peers must not make the node discard the chunks of the others.
    if (copy->damaged_pages.empty() && !copy->transfer) {
      backlog_.materializable_bytes += copy->GetBacklogBytes(materializable_lsn);
    }
  }
  if (!was_overloaded) admitted_redo_limit_ = store_.GetChunkLog().GetReceivedRedoBytes();
  UpdatePace();
}

void Materializer::MeasureDiskSpace() {
  DiskSpaceMonitor& space = store_.GetDiskSpace();
  const pb::SpaceLevel old_level = space.GetLevel();
  space.SetWalFull(store_.GetWal().IsFull());
  space.MeasureSpace(backlog_.total_bytes);
  held_space_levels_ = ComputeHeldSpaceLevels(store_, backlog_.held_bytes);
  delta_quota_bytes_ = DeltaPolicy(store_).GetQuotaBytes();
  LimitPinnedPages();
  if (space.GetLevel() != old_level) store_.NotifyChange();
  store_.GetWal().SetFileSizeLimit(space.GetWalFileSizeLimit());
  store_.GetManifests().LimitSpareSpace(space.GetSpareWalLimit());
}

void Materializer::MeasureRedoRate(int period_count) {
  const uint64_t total_bytes = store_.GetChunkLog().GetReceivedRedoBytes();
  const double rate = (total_bytes - std::exchange(received_redo_bytes_, total_bytes)) /
                      (period_count * options_.maintenance_period / 1.0s);
  redo_bytes_per_second_ += kRateSmoothing * period_count * (rate - redo_bytes_per_second_);
  if (rate > 0) last_redo_time_ = GetTime();
  const bool is_between_frames = UsesLogSegment(store_.GetEpochs().GetVolumeEpoch()) &&
                                 GetTime() - last_redo_time_ <= kMaxFrameGapPeriodCount * options_.maintenance_period;
  is_idle_ = rate == 0 && !is_between_frames;
}

void Materializer::UpdatePace() {
  const double fill_ratio = static_cast<double>(backlog_.total_bytes) / static_cast<double>(options_.redo_memory_bytes);
  const bool is_lock_requested = std::ranges::any_of(store_.GetCopies(), [](const auto& entry) {
    return entry.second->IsWritingPages() && entry.second->IsPageWriteLockRequested();
  });
  const double pause_ratio =
      is_idle_ || is_lock_requested || store_.GetDiskSpace().IsReclaiming()
          ? 0
          : std::clamp((kUrgentPressure - fill_ratio) / (kUrgentPressure - kStartPressure), 0., 1.);
  // Materialization and cleaning take turns, so each must leave the other its share of the time.
  const double cleaning_ratio =
      std::min<double>(recent_cleaned_page_count_ / std::max(recent_materialized_page_count_, 1.), kMaxCleaningRatio);
  // A page that changes may first be stored for a pinned snapshot.
  const double pinning_ratio = store_.GetEpochs().GetPinnedSnapshots().empty() ? 0 : 1;
  const double pages_per_second = std::max(static_cast<double>(options_.min_pages_per_second),
                                           kMinSpeedRatio * lateness_ * (1 + cleaning_ratio + pinning_ratio) *
                                               redo_bytes_per_second_ / redo_bytes_per_page_);
  page_interval_ = std::chrono::duration_cast<Duration>(1s * pause_ratio / pages_per_second);
  sort_pause_ = std::chrono::duration_cast<Duration>(kMaxSortPause * pause_ratio);
}

double Materializer::GetPressure() const {
  return static_cast<double>(backlog_.materializable_bytes) / static_cast<double>(options_.redo_memory_bytes);
}

bool Materializer::HasSpaceToMaterialize(uint64_t redo_bytes) const {
  return store_.GetDiskSpace().HasSpace(SpaceUse::kPageWrite, kBacklogSpaceFactor * redo_bytes);
}

uint32_t Materializer::GetHeldPercent() const {
  // The writer then pins the snapshots, which the nodes that have space keep.
  if (store_.GetDiskSpace().HasSpace(SpaceUse::kGossip) && HasSpaceToMaterialize(backlog_.materializable_bytes) &&
      !HasSpaceToMaterialize(backlog_.materializable_bytes + backlog_.held_bytes)) {
    return 100;
  }
  const uint64_t memory_percent = std::min<uint64_t>(100, 100 * backlog_.held_bytes / options_.redo_memory_bytes);
  // One node's lack of disk space does not end short snapshots.
  const uint64_t disk_percent = std::min<uint64_t>(
      kMaxHeldPercent, kLongSnapshotHeldPercent * backlog_.held_bytes / std::max<uint64_t>(delta_quota_bytes_, 1));
  return std::max(memory_percent, disk_percent);
}

Duration Materializer::GetAcknowledgementDelay() const {
  const double ratio =
      std::clamp((GetPressure() - kMinDelayPressure) / (kOverloadPressure - kMinDelayPressure), 0., 1.);
  return std::chrono::duration_cast<Duration>(options_.max_acknowledgement_delay * ratio * ratio);
}

bool Materializer::IsOverloaded() const {
  if (GetPressure() <= kOverloadPressure) return false;
  // The end of a snapshot can overload all nodes at once, for longer than the writer waits before it refuses writes.
  return store_.GetEpochs().IsVolumeCommitting() || store_.GetChunkLog().GetReceivedRedoBytes() >= admitted_redo_limit_;
}

bool Materializer::IsBacklogAtDiskLimit() const {
  // Held redo needs that space later. But only a writer can release it, and a recovery may be waiting for this node.
  const uint64_t bytes = backlog_.materializable_bytes + (has_writer_() ? backlog_.held_bytes : 0);
  return bytes > 0 && !HasSpaceToMaterialize(bytes);
}

void Materializer::RunJobs() {
  while (true) {
    StoreUrgentPages();
    MeasureBacklog();
    const CopyPointer selected = SelectCopyToMaterialize();
    const size_t materialized_count = selected == nullptr ? 0 : MaterializeCopy(*selected);
    const size_t cleaned_count = CleanAfterJob(materialized_count);
    const double decay = materialized_count > 0 ? kJobDecay : 1;
    recent_materialized_page_count_ = decay * recent_materialized_page_count_ + static_cast<double>(materialized_count);
    recent_cleaned_page_count_ = decay * recent_cleaned_page_count_ + static_cast<double>(cleaned_count);
    const bool has_merged = GetPressure() <= kUrgentPressure && MergePinnedPages();
    store_.GetManifests().ReleaseFiles();
    if (materialized_count + cleaned_count > 0 || has_merged) continue;
    // Under pressure, redo that is only in the WAL is being indexed, and commits may be waiting for this node.
    const bool awaits_indexer = selected == nullptr && GetPressure() > kStartPressure;
    measurement_event_.Wait(awaits_indexer ? GetTime() + options_.maintenance_period / kIndexerPollsPerPeriod
                                           : kNoDeadline);
  }
}

Lsn Materializer::GetTargetLsn(const SegmentCopy& copy) const {
  return std::min(copy.FindPoint(copy.indexed_lsn).lsn, store_.GetEpochs().GetMaterializableLsn(copy));
}

bool Materializer::ShouldMaterializeInSteps() const {
  return !store_.GetDiskSpace().HasSpace(SpaceUse::kPageWrite, kStepSpaceDivisor * backlog_.materializable_bytes);
}

Lsn Materializer::SelectJobTarget(const SegmentCopy& copy) const {
  const Lsn target = GetTargetLsn(copy);
  if (!ShouldMaterializeInSteps()) return target;
  // The copies share the WAL files, so a file may be freed only after each has had its share of the step.
  const double share = static_cast<double>(copy.GetBacklogBytes(target)) /
                       static_cast<double>(std::max<uint64_t>(backlog_.materializable_bytes, 1));
  const uint64_t step_bytes =
      std::max<int64_t>(store_.GetDiskSpace().GetUsableBytes(SpaceUse::kPageWrite), 0) / kStepSpaceDivisor;
  const auto copy_step_bytes = static_cast<uint64_t>(share * static_cast<double>(step_bytes));
  return std::min(target, copy.deltas.GetFiles().empty() ? copy.chain.FindPrefixEnd(copy_step_bytes)
                                                         : copy.deltas.FindPrefixEnd(Lsn(), copy_step_bytes));
}

CopyPointer Materializer::SelectCopyWithOldestRedo() const {
  CopyPointer selected;
  WalPosition selected_position = UINT64_MAX;
  for (const auto& [segment, copy] : store_.GetCopies()) {
    const Lsn base = copy->page_base.lsn;
    const WalPosition position = copy->deltas.GetFiles().empty() ? copy->chain.GetOldestPosition(base) : 0;
    if (copy->CanWritePages() && GetTargetLsn(*copy) > base && position < selected_position) {
      selected = copy;
      selected_position = position;
    }
  }
  return selected;
}

CopyPointer Materializer::SelectCopyToMaterialize() const {
  const DiskSpaceMonitor& space = store_.GetDiskSpace();
  if (!space.HasSpace(SpaceUse::kPageWrite, kMaxPageImageBytes)) return nullptr;
  if (ShouldMaterializeInSteps()) return SelectCopyWithOldestRedo();
  const Duration max_age = options_.max_redo_age / (space.IsReclaiming() ? kReclaimingAgeDivisor : 1);
  const double threshold_ratio = 1 - kMaxThresholdJitter * static_cast<uint8_t>(store_.GetIncarnation()) / UINT8_MAX;
  const auto needs_memory = [&](double full_ratio) {
    const bool is_full = backlog_.total_bytes > options_.redo_memory_bytes * full_ratio;
    return GetPressure() > threshold_ratio * (is_full ? kFullMemoryStartPressure : kStartPressure);
  };
  const Wal& wal = store_.GetWal();
  const WalFileNumber first_replay_file = std::max(
      wal.GetFirstIntactFile(), wal.FindFileWithin(static_cast<uint64_t>(threshold_ratio * options_.max_replay_bytes)));
  const WalFileNumber first_overdue_file = wal.FindFileWithin(kOverdueFactor * options_.max_replay_bytes);
  const DeltaPolicy policy(store_);
  const bool has_long_been_idle =
      options_.materializes_when_idle && GetTime() - last_redo_time_ > options_.max_redo_age;
  CopyPointer selected;
  uint64_t selected_bytes = 0;
  for (const auto& [segment, copy] : store_.GetCopies()) {
    if (!copy->CanWritePages() || ShouldYieldPageWriteLock(*copy)) continue;
    const ChunkChain& chain = copy->chain;
    const Lsn target = GetTargetLsn(*copy);
    const WalFileNumber oldest_file = chain.GetOldestFile(chain.GetBase());
    const bool prefers_deltas = policy.PrefersDeltas(*copy);
    if (oldest_file < (prefers_deltas ? first_overdue_file : first_replay_file) && target > chain.GetBase() &&
        chain.GetOldestFile(target) > oldest_file) {
      return copy;
    }
    const bool is_old =
        prefers_deltas ? has_long_been_idle : GetTime() - copy->materialization_time > threshold_ratio * max_age;
    const bool has_excess_files = policy.HasTooManyFiles() && copy->deltas.FindFileUpTo(target) != nullptr;
    const uint64_t bytes = copy->GetBacklogBytes(target);
    const bool has_paused_transfer =
        copy->unfinished_transfer && chain.GetTail() < copy->unfinished_transfer->new_base.lsn;
    const bool needs_space = IsBacklogAtDiskLimit() || (space.IsReclaiming() && has_paused_transfer);
    // Deltas give way to held redo as it arrives, and not in one burst once memory is full.
    const double full_ratio = prefers_deltas ? kStartPressure : kFullMemoryRatio;
    if ((needs_memory(full_ratio) || is_old || has_excess_files || needs_space) && bytes > selected_bytes) {
      selected = copy;
      selected_bytes = bytes;
    }
  }
  return selected;
}

size_t Materializer::MaterializeCopy(SegmentCopy& copy) {
  const PageWriteLock lock(copy);
  const Lsn base = copy.page_base.lsn;
  const ChainPoint new_base = copy.FindPoint(SelectJobTarget(copy));
  const Lsn target = new_base.lsn;
  if (!StorePinnedPages(copy, target)) return 0;
  const bool has_deltas = !copy.deltas.GetFiles().empty();
  if (has_deltas) RecordProbe("storage.deltas_materialized");
  if (target < GetTargetLsn(copy)) RecordProbe("storage.prefix_materialized");
  const RedoSnapshot redo = copy.redo.GetSnapshot();
  const RedoAddress end = copy.redo.FindEnd(target);
  const auto redo_bytes = static_cast<double>(copy.GetBacklogBytes(target));
  const std::chrono::duration<double> age = GetTime() - copy.materialization_time;
  lateness_ = std::clamp(age / std::max<Duration>(options_.max_redo_age, 1ms), 1., kMaxLateness);
  copy.materialization_time = GetTime();
  cache_.AdvancePages(copy, target);

  PageRecords grouped;
  bool rewrites_copy = false;
  const bool may_rewrite_copy = has_deltas && !store_.GetDiskSpace().IsReclaiming();
  RunOnLoop(background_loop_, [&] {
    grouped = redo.GroupByPage(base, end, [&] { Sleep(sort_pause_); });
    rewrites_copy = may_rewrite_copy && AddUnchangedPages(copy.pages, grouped);
  });
  redo_bytes_per_page_ = redo_bytes / static_cast<double>(grouped.pages.size());
  UpdatePace();

  size_t done_count = 0;
  while (true) {
    const auto pages = std::span(grouped.pages).subspan(done_count);
    const RewriteResult result =
        RewritePages(copy, pages, new_base, SpaceUse::kPageWrite, [&](size_t first_index, StoredImages& batch) {
          for (size_t index = 0; index < batch.images.size(); ++index) {
            if (!ApplyRecords(copy.segment, redo, grouped, done_count + first_index + index, rewrites_copy,
                              batch.images[index])) {
              batch.damaged_pages.push_back(pages[first_index + index]);
            }
          }
        });
    done_count += result.page_count;
    if (result.page_count > 0) {
      RaiseAdmissionLimit(static_cast<uint64_t>(redo_bytes_per_page_ * static_cast<double>(result.page_count)));
    }
    if (result.page_count == 0 || !result.has_space || done_count == grouped.pages.size() || !copy.IsUsable() ||
        ShouldYieldPageWriteLock(copy)) {
      return done_count;
    }
    CleanDuringJob(copy);
    StoreUrgentPages();
    if (!copy.IsUsable()) return done_count;
  }
}

void Materializer::RaiseAdmissionLimit(uint64_t materialized_redo_bytes) {
  admitted_redo_limit_ =
      std::min(admitted_redo_limit_ + materialized_redo_bytes / kAdmissionDivisor,
               store_.GetChunkLog().GetReceivedRedoBytes() + options_.redo_memory_bytes / kAdmissionDivisor);
}

bool Materializer::ShouldYieldPageWriteLock(const SegmentCopy& copy) const {
  // A transfer that keeps failing must not keep the job from ending, and on a full disk the transfer yields instead.
  return copy.IsPageWriteLockRequested() && !copy.unfinished_transfer && !store_.GetDiskSpace().IsReclaiming();
}

void Materializer::StoreUrgentPages() {
  if (options_.max_delta_file_count == 0) return;
  const DeltaPolicy policy(store_);
  std::vector<CopyPointer> copies;
  for (const auto& [segment, copy] : store_.GetCopies()) {
    if (GetTime() - copy->materialization_time > options_.max_redo_age && copy->CanWritePages() &&
        policy.PrefersDeltas(*copy)) {
      copies.push_back(copy);
    }
  }
  for (const CopyPointer& copy : copies) {
    if (copy->CanWritePages() && copy->HasLoadedDeltas()) StoreUrgentPages(*copy);
  }
}

void Materializer::StoreUrgentPages(SegmentCopy& copy) {
  const PageWriteLock lock(copy);
  copy.materialization_time = GetTime();
  const Lsn target = GetTargetLsn(copy);
  if (target <= copy.initialized_lsn || !StorePinnedPages(copy, target)) return;
  const RedoSnapshot redo = copy.redo.GetSnapshot();
  const RedoAddress begin = copy.redo.FindEnd(copy.initialized_lsn);
  const RedoAddress end = copy.redo.FindEnd(target);
  UrgentPages urgent;
  RunOnLoop(background_loop_, [&] { urgent = FindUrgentPages(redo, begin, end); });
  for (size_t done_count = 0; done_count < urgent.pages.size();) {
    RecordProbe("storage.urgent_pages_stored");
    const auto pages = std::span(urgent.pages).subspan(done_count);
    const RewriteResult result =
        RewritePages(copy, pages, {}, SpaceUse::kPageWrite, [&](size_t first_index, StoredImages& batch) {
          for (size_t index = 0; index < batch.images.size(); ++index) {
            if (!ApplyUrgentRecords(copy.segment, redo, urgent, done_count + first_index + index,
                                    batch.images[index])) {
              batch.damaged_pages.push_back(pages[first_index + index]);
            }
          }
        });
    if (result.page_count == 0 || !result.has_space || !copy.IsUsable()) return;
    done_count += result.page_count;
  }
  copy.initialized_lsn = target;
}

void Materializer::CleanDuringJob(const SegmentCopy& copy) {
  const DiskSpaceMonitor& space = store_.GetDiskSpace();
  if (!space.IsReclaiming()) return;
  // The next commit and the cleaning of one file then leave the space that appends need.
  while (!space.HasSpace(SpaceUse::kNewCopy) && RunCleaningStep(&copy) > 0) MeasureDiskSpace();
}

size_t Materializer::CleanAfterJob(size_t materialized_page_count) {
  size_t total_count = 0;
  // One step always follows a job, so that disk use follows the live data even under overload.
  while (const size_t page_count = RunCleaningStep()) {
    total_count += page_count;
    if (total_count >= kMaxCleaningRatio * materialized_page_count || GetPressure() > kUrgentPressure) break;
  }
  return total_count;
}

size_t Materializer::RunCleaningStep(const SegmentCopy* locked_copy) {
  const DiskSpaceMonitor& space = store_.GetDiskSpace();
  // Freed files count only from the next measurement on, which on an idle node is seconds away.
  if (space.IsReclaiming()) MeasureDiskSpace();
  if (!space.HasSpace(SpaceUse::kCleaning, kMaxPageImageBytes)) return 0;
  const std::optional<CleaningStep> step = PlanCleaningStep(store_, space, locked_copy);
  if (!step) return 0;
  RecordProbe("storage.pages_cleaned");
  SegmentCopy& copy = *step->copy;
  std::optional<PageWriteLock> lock;
  if (&copy != locked_copy) lock.emplace(copy);
  std::vector<PageIndex> pages;
  uint64_t image_bytes = 0;
  RunOnLoop(background_loop_, [&] {
    pages = copy.pages.ListPagesInFiles(step->slot_indexes);
    image_bytes = copy.pages.GetImageBytes(pages);
  });
  // Copying only a part of a file would take space and free none.
  if (!space.HasSpace(SpaceUse::kCleaning, image_bytes)) return 0;
  const size_t page_count = RewritePages(copy, pages, {}, SpaceUse::kCleaning, [](size_t, StoredImages&) {}).page_count;
  counters_.cleaned_page_count += page_count;
  return page_count;
}

Materializer::RewriteResult Materializer::RewritePages(SegmentCopy& copy, std::span<const PageIndex> pages,
                                                       ChainPoint base, SpaceUse space_use,
                                                       const TransformImages& transform, PinnedPages* pinned,
                                                       const PinnedPages* pinned_source) {
  // The batches in progress should still fit in the last file.
  const uint64_t max_bytes =
      (store_.GetDiskSpace().IsReclaiming() ? kReclaimingFilesPerCommit : kFilesPerCommit) *
          options_.max_page_file_bytes -
      std::min(options_.max_page_file_bytes, kBatchConcurrency * options_.batch_page_count * kMaxPageImageBytes);
  uint64_t written_bytes = 0;
  size_t started_count = 0;
  uint64_t read_count = 0;
  std::vector<PageIndex> damaged_pages;
  absl::StatusOr<std::vector<PageFile>> files;
  bool has_space = true;
  RunOnLoop(background_loop_, [&] {
    PageFileWriter writer = (pinned == nullptr ? copy.pages : pinned->pages)
                                .CreateWriter({store_.GetOpenFiles(), store_.GetDiskSpace(), space_use});
    const size_t batch_size = options_.batch_page_count;
    TimePoint next_start_time;
    RunConcurrently((pages.size() + batch_size - 1) / batch_size, kBatchConcurrency, [&](size_t batch_index) {
      // Each failed read takes all of its retries, so a disk that fails every read must not be asked for every page.
      if (!has_space || damaged_pages.size() >= kBatchConcurrency * batch_size) return;
      if (written_bytes >= max_bytes && space_use != SpaceUse::kCleaning) return;
      const size_t first_index = batch_index * batch_size;
      const auto batch_pages = pages.subspan(first_index, std::min(batch_size, pages.size() - first_index));
      started_count += batch_pages.size();
      const TimePoint start_time = std::max(next_start_time, GetTime());
      next_start_time = start_time + page_interval_.load() * batch_size;
      SleepUntil(start_time);
      StoredImages batch = (pinned_source == nullptr ? copy.pages : pinned_source->pages).ReadImages(batch_pages);
      if (pinned_source != nullptr) batch.damaged_pages.clear();
      read_count += std::ranges::count_if(batch.images, [](const std::string& image) { return !image.empty(); });
      if (batch.damaged_pages.empty()) transform(first_index, batch);
      damaged_pages.insert(damaged_pages.end(), batch.damaged_pages.begin(), batch.damaged_pages.end());
      if (!damaged_pages.empty()) return;
      for (const std::string& image : batch.images) {
        written_bytes += image.size();
        if (has_space && !image.empty() && !writer.AddImage(image)) has_space = false;
      }
    });
    if (damaged_pages.empty()) {
      files = writer.Finish();
    } else {
      writer.Discard();
    }
  });
  counters_.page_read_count += read_count;
  store_.ReportDamagedPages(copy, damaged_pages);
  if (!files.ok() || (!has_space && files->empty())) return {};
  if (!has_space) RecordProbe("storage.pages_written_in_part");
  const bool is_complete = has_space && started_count == pages.size();
  if (pinned == nullptr) {
    store_.GetManifests().CommitPages(copy, *files, is_complete ? base : ChainPoint());
  } else {
    store_.GetManifests().CommitPinnedPages(copy, *pinned, *files);
  }
  return {started_count, has_space};
}

}  // namespace hexad::storage
