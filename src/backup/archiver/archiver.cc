#include "backup/archiver/archiver.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "backup/archiver/gap_filler.h"
#include "backup/archiver/garbage_collector.h"
#include "backup/archiver/log_encoder.h"
#include "backup/archiver/log_merger.h"
#include "backup/archiver/snapshot_scheduler.h"
#include "backup/archiver/store_monitor.h"
#include "backup/archiver/user_history.h"
#include "backup/format/object_names.h"
#include "backup/restorable_ranges.h"
#include "protocol/cuts.h"
#include "runtime/probe.h"

namespace hexad::backup {
namespace {

// How often in a write period a standby reads the store.
constexpr int kPollsPerPeriod = 2;
// How often in a write period the active archiver checks the spool between two writes.
constexpr int kWriteAttemptsPerPeriod = 20;

struct Term {
  explicit Term(const TermContext& context)
      : snapshots(std::make_shared<SnapshotScheduler>(context)),
        merger(std::make_shared<LogMerger>(context)),
        collector(std::make_shared<GarbageCollector>(context)) {
    snapshots->Start();
  }
  Term(const Term&) = delete;
  Term& operator=(const Term&) = delete;
  ~Term() {
    snapshots->Stop();
    merger->Stop();
  }

  // Their fibers may outlive the term.
  const std::shared_ptr<SnapshotScheduler> snapshots;
  const std::shared_ptr<LogMerger> merger;
  const std::shared_ptr<GarbageCollector> collector;
  bool has_entry = false;
  // These two concern a gap before the first entry. `missing_log` is empty if the nodes could not fill it.
  bool has_discarded_spool = false;
  std::optional<std::vector<LogPiecePointer>> missing_log;
};

// How the backup's newest history relates to the cluster's.
enum class Lineage { kUnknown, kSame, kRolledBack };

bool UsesMissingRun(const pb::Catalog& catalog) {
  bool is_used = false;
  if (catalog.missing_run_ids().empty()) return false;
  VisitRuns(catalog,
            [&](const pb::SortedRun& run) { is_used |= std::ranges::count(catalog.missing_run_ids(), run.id()) > 0; });
  return is_used;
}

// Two archivers would fork the log on a store that overwrites.
absl::Status CheckCreationIsExclusive(const ArchiveStore& store) {
  for (int attempt_count = 0; attempt_count < 2; ++attempt_count) {
    const absl::Status status = store.WriteObject(kProbeName, {});
    if (absl::IsAlreadyExists(status)) return absl::OkStatus();
    HEXAD_RETURN_IF_ERROR(status);
  }
  return absl::FailedPreconditionError("the store ignores If-None-Match, so it cannot hold a backup");
}

}  // namespace

class Archiver::Components {
 public:
  Components(Environment& environment, metadata::ClusterStore& cluster_store, ObjectStore& store, const BackupKey& key,
             ArchiverOptions options)
      : environment_(environment),
        cluster_store_(cluster_store),
        store_(store),
        key_(key),
        options_(std::move(options)) {}

  void Start() {
    loop_ = &environment_.CreateEventLoop("archiver");
    encode_loop_ = &environment_.CreateEventLoop("archive-encode");
    merge_loop_ = &environment_.CreateEventLoop("archive-merge");
    for (EventLoop* loop : {loop_, encode_loop_, merge_loop_}) environment_.PreferThroughput(*loop);
    Spawn(*loop_, [this] { Run(); });
  }

  ArchiverStatus GetStatus() const {
    const std::scoped_lock lock(status_mutex_);
    ArchiverStatus status = status_;
    if (latest_change_time_) status.stall_duration = environment_.GetClock().GetTime() - *latest_change_time_;
    return status;
  }

  void Flush(TimePoint deadline) {
    RunOnLoop(*loop_, [&] {
      if (!archive_) return;
      const Lsn position = std::max(
          follower_->GetPosition(),
          Lsn::FromValue(follower_->FetchPosition(/*needs_segment_lsns=*/false).value_or(pb::LogPosition()).lsn()));
      while (GetArchivedLsn() < position && previous_step_status_.ok() && GetTime() < deadline) {
        wakeup_.Notify();
        Sleep(options_.write_period / kWriteAttemptsPerPeriod);
      }
    });
  }

 private:
  [[nodiscard]] const pb::Catalog& GetCatalog() const { return archive_->GetCatalog(); }
  // The history that the cluster's redo is known to continue, or an empty one.
  [[nodiscard]] const pb::Catalog& GetHistory() const {
    return lineage_ == Lineage::kSame ? GetCatalog() : pb::Catalog::default_instance();
  }
  [[nodiscard]] Lsn GetArchivedLsn() const { return Lsn::FromValue(GetHead(GetHistory()).lsn()); }

  [[noreturn]] void Run() {
    follower_.emplace(environment_, options_, view_, spool_);
    if (const absl::Status status = spool_.RemoveOldFiles(); !status.ok()) {
      spdlog::warn("cannot empty the log's spool: {}", GetMessage(status));
    }
    Spawn([this] { ReadMetadataForever(); });
    while (!view_.GetVolume()) Sleep(options_.write_period / 10);
    archive_.emplace(ArchiveStore(store_, key_, FormatArchiveDirectory(view_.GetVolume()->volume_id(), key_)));
    monitor_.emplace(environment_, options_, *archive_);
    // The stream resumes at the backup's end. While the store is unreachable, it starts at the newest redo.
    FinishStep(RunStandbyStep());
    while (lineage_ == Lineage::kUnknown && metadata_status_.ok()) {
      Sleep(options_.write_period / kWriteAttemptsPerPeriod);
      FinishStep(previous_step_status_);
    }
    Spawn([this] { follower_->Run(); });
    while (true) {
      const TimePoint start_time = GetTime();
      const uint64_t previous_number = GetCatalog().log_number();
      if (std::exchange(is_view_rolled_back_, false)) DiscardRolledBackState();
      const absl::Status status = term_ ? WriteEntry() : RunStandbyStep();
      if (absl::IsResourceExhausted(status)) CollectFullStore();
      FinishStep(status);
      if (!status.ok()) {
        wakeup_.Wait(start_time + options_.write_period);
      } else if (!term_) {
        wakeup_.Wait(start_time + options_.write_period / kPollsPerPeriod);
      } else if (GetCatalog().log_number() == previous_number) {
        wakeup_.Wait(start_time + options_.write_period / kWriteAttemptsPerPeriod);
      } else {
        WaitForBacklog(start_time + options_.write_period);
      }
    }
  }

  // Any delay while there is a backlog would bound the archiver's throughput, and the spool would overflow.
  void WaitForBacklog(TimePoint deadline) {
    const uint64_t backlog_bytes = std::min<uint64_t>(options_.max_entry_bytes, options_.spool_memory_bytes / 2);
    while (spool_.GetBytes() < backlog_bytes && GetTime() < deadline) {
      if (wakeup_.Wait(std::min(deadline, GetTime() + options_.write_period / kWriteAttemptsPerPeriod))) return;
    }
  }

  [[noreturn]] void ReadMetadataForever() {
    while (true) {
      metadata_status_ = ReadMetadata();
      Sleep(options_.write_period / 4);
    }
  }

  absl::Status ReadMetadata() {
    const TimePoint start_time = GetTime();
    const TimePoint deadline = start_time + 3 * options_.request_timeout;
    // Until the archiver's fiber has reset the follower, its position is of another history.
    const Lsn position = is_view_rolled_back_ ? Lsn() : follower_->GetPosition();
    HEXAD_ASSIGN_OR_RETURN(const metadata::UserView users, cluster_store_.ReadUsers(deadline));
    HEXAD_ASSIGN_OR_RETURN(recorded_head_, cluster_store_.ReadBackupHead(deadline));
    const Epoch previous_epoch = view_.GetVolume() ? view_.GetOpenedLsn().GetEpoch() : 0;
    const uint64_t previous_cut_id = previous_epoch != 0 ? view_.FindCutId(previous_epoch).value_or(0) : 0;
    HEXAD_RETURN_IF_ERROR(view_.Refresh(deadline));
    if (!view_.GetVolume()) return absl::UnavailableError("waiting for the volume");
    metadata_time_ = start_time;
    metadata_lsn_ = position;
    if (view_.GetOpenedLsn().GetEpoch() < previous_epoch || view_.ExcludesCut(previous_epoch, previous_cut_id)) {
      is_view_rolled_back_ = true;
      metadata_lsn_ = Lsn();
      users_ = {};
    }
    users_.AddReading(users, metadata_lsn_);
    if (unsaved_head_) {
      const pb::BackupHead head = *unsaved_head_;
      if (cluster_store_.SaveBackupHead(head, deadline).ok() && head.log_number() == unsaved_head_->log_number()) {
        unsaved_head_.reset();
      }
    }
    return absl::OkStatus();
  }

  // The rest of the cluster has been rolled back while this process ran.
  void DiscardRolledBackState() {
    if (term_) EndTerm();
    lineage_ = Lineage::kUnknown;
    follower_->Reset();
    metadata_lsn_ = Lsn();
  }

  // A rolled-back cluster reuses LSNs, so only the id of a cut shows that the backup's end is in the cluster's log.
  void UpdateLineage() {
    const pb::Catalog& catalog = GetCatalog();
    const Lsn head_lsn = Lsn::FromValue(GetHead(catalog).lsn());
    const Epoch epoch = head_lsn.GetEpoch();
    if (std::exchange(head_history_id_, catalog.history_id()) != catalog.history_id()) {
      lineage_ = Lineage::kUnknown;
      head_epoch_time_ = GetTime();
    }
    if (std::exchange(head_epoch_, epoch) != epoch) {
      // One that is ahead of the view still continues a head that has been compared, unless that was no head at all.
      if (lineage_ != Lineage::kSame || !has_compared_head_) lineage_ = Lineage::kUnknown;
      head_epoch_time_ = GetTime();
    }
    // Without an accepted loss, only a rollback within the epoch voids a durable record.
    const pb::VolumeEpoch& volume_epoch = view_.GetVolume()->volume_epoch();
    const bool is_void = volume_epoch.data_loss_epoch() <= epoch && IsVoid(volume_epoch, head_lsn);
    if (epoch <= view_.GetOpenedLsn().GetEpoch() && !view_.ExcludesCut(epoch, catalog.cut_id()) && !is_void) {
      lineage_ = Lineage::kSame;
      has_compared_head_ = epoch != 0;
    } else if (metadata_time_ > head_epoch_time_) {
      lineage_ = Lineage::kRolledBack;
    } else if (epoch <= view_.GetOpenedLsn().GetEpoch()) {
      lineage_ = Lineage::kUnknown;
    }
  }

  void CollectFullStore() {
    if (GetTime() < next_full_collection_time_) return;
    next_full_collection_time_ = GetTime() + GetCollectionPeriod(options_);
    const uint64_t previous_id = GetCatalog().log_id();
    absl::Status status = ReadStore();
    if (status.ok()) status = FreeExpiredObjects(environment_, options_, *archive_);
    if (!status.ok()) spdlog::warn("cannot free space in the backup's store: {}", GetMessage(status));
    if (term_ && (!status.ok() || GetCatalog().log_id() != previous_id)) EndTerm();
  }

  // Follows the log objects of the active archiver, and begins a term if they have stopped.
  absl::Status RunStandbyStep() {
    const uint64_t previous_id = GetCatalog().log_id();
    if (absl::Status status = ReadStore(); !status.ok()) {
      // After an outage the archivers must again take their turns.
      wait_start_time_.reset();
      return status;
    }
    spool_.TrimUpTo(GetArchivedLsn());
    if (!wait_start_time_ || GetCatalog().log_id() != previous_id || spool_.IsEmpty()) wait_start_time_ = GetTime();
    if (spool_.IsEmpty() || lineage_ == Lineage::kUnknown) return absl::OkStatus();
    if (GetTime() - *wait_start_time_ < GetTakeoverDelay()) return absl::OkStatus();
    wait_start_time_.reset();
    if (absl::Status status = CheckCreationIsExclusive(archive_->GetStore()); !status.ok())
      return write_status_ = status;
    term_.emplace(CreateTermContext());
    return absl::OkStatus();
  }

  TermContext CreateTermContext() { return {environment_, options_, *archive_, view_, *follower_, *merge_loop_}; }

  absl::Status ReadStore() {
    const TimePoint start_time = GetTime();
    const uint64_t previous_lsn = GetHead(GetCatalog()).lsn();
    if (IsHeadOfArchive(recorded_head_, options_.store_url, archive_->GetStore())) {
      monitor_->SetRecordedHead(recorded_head_);
    }
    absl::Status status = monitor_->ReadStore();
    UpdateLineage();
    if (GetHead(GetCatalog()).lsn() != previous_lsn) write_status_ = absl::OkStatus();
    if (status.ok()) last_read_time_ = start_time;
    return status;
  }

  [[nodiscard]] Duration GetTakeoverDelay() const {
    const Duration rank_delay = options_.write_period * options_.rank / 2;
    if (GetCatalog().log_runs().empty() || lineage_ == Lineage::kRolledBack) return rank_delay;
    const pb::LogEntry& last_entry = archive_->GetLastEntry();
    const Duration delay = options_.takeover_timeout + 2 * last_entry.previous_write_ms() * 1ms;
    // Another archiver may have the redo that this one lacks.
    if (spool_.GetBegin() > GetArchivedLsn()) return 2 * delay + rank_delay;
    return last_entry.archiver() == options_.name ? Duration::zero() : delay + rank_delay;
  }

  void EndTerm() {
    if (term_->has_entry) spdlog::info("this archiver is now a standby");
    term_.reset();
  }

  absl::Status WriteEntry() {
    // After an outage, or without redo, another archiver may have taken over.
    if (monitor_->IsReadDue() || GetTime() - last_read_time_ > options_.takeover_timeout + write_duration_) {
      const uint64_t previous_id = GetCatalog().log_id();
      absl::Status status = ReadStore();
      if (GetCatalog().log_id() != previous_id || absl::IsDataLoss(status)) EndTerm();
      if (!term_ || !status.ok()) return status;
    }
    const TimePoint start_time = GetTime();
    std::vector<LogPiecePointer> pieces = spool_.ReadPieces(options_.max_entry_bytes);
    // The entry names the cut of its epoch.
    while (!pieces.empty() && pieces.back()->end.GetEpoch() > view_.GetOpenedLsn().GetEpoch()) pieces.pop_back();
    if (pieces.empty() || lineage_ == Lineage::kUnknown) return spool_.IsEmpty() ? absl::OkStatus() : metadata_status_;
    const Lsn spool_begin = pieces.front()->begin;
    if (spool_begin > GetArchivedLsn()) {
      if (!PrepareGap(spool_begin)) return metadata_status_;
      pieces.insert(pieces.begin(), term_->missing_log->begin(), term_->missing_log->end());
    }
    const bool has_gap = pieces.front()->begin > GetArchivedLsn();

    ObjectContents contents;
    contents.header.set_id(environment_.DrawRandom());
    absl::Status status;
    RunOnLoop(*encode_loop_, [&] {
      status =
          EncodeLogRun(archive_->GetStore(), GetCatalog().log_number() + 1, pieces, GetHead(GetHistory()), contents);
    });
    if (absl::IsDataLoss(status)) {
      // A repetition would fail too, and a gap heals.
      spdlog::error("dropping the spooled log up to LSN {}: {}", pieces.back()->end, GetMessage(status));
      RecordProbe("backup.malformed_redo");
      spool_.TrimUpTo(pieces.back()->end);
    }
    if (!status.ok()) return write_status_ = status;
    if (is_view_rolled_back_) return absl::OkStatus();
    CompleteEntry(*contents.header.mutable_log_entry());
    const Lsn previous_lsn = GetArchivedLsn();
    status = archive_->AppendEntry(std::move(contents));
    if (absl::IsAborted(status)) {
      RecordProbe("backup.append_conflict");
      EndTerm();
      return absl::OkStatus();
    }
    if (absl::IsDataLoss(status)) EndTerm();
    write_status_ = status;
    HEXAD_RETURN_IF_ERROR(status);
    last_read_time_ = start_time;
    write_duration_ = GetTime() - start_time;
    if (has_gap && previous_lsn != Lsn()) {
      RecordProbe("backup.gap");
      spdlog::warn(
          "the backup has a gap from LSN {} to {}. It is restorable again once every segment has a new snapshot",
          previous_lsn, pieces.front()->begin);
    }
    HandleWrittenEntry();
    return absl::OkStatus();
  }

  // Returns true once the next entry may follow `missing_log`, which fills the gap up to `spool_begin` or is empty.
  bool PrepareGap(Lsn spool_begin) {
    // A standby may have the missing redo, with its seal times.
    if (term_->has_entry) {
      EndTerm();
      return false;
    }
    const bool has_overflowed = spool_.HasGap() || !follower_->GetStatus().ok();
    if (!term_->missing_log && has_overflowed && DiscardSpoolOnce()) return false;
    // Only a later read of etcd shows every segment that has a record in the gap.
    if (metadata_lsn_ < spool_begin) return false;
    if (!term_->missing_log) term_->missing_log = FillGap(spool_begin);
    // The spool drops a piece whose file is unreadable.
    if (!term_->missing_log->empty() && term_->missing_log->back()->end != spool_begin) term_->missing_log->clear();
    return !term_->missing_log->empty() || !DiscardSpoolOnce();
  }

  std::vector<LogPiecePointer> FillGap(Lsn end) {
    if (GetArchivedLsn() == Lsn()) return {};
    absl::StatusOr<std::vector<LogPiecePointer>> pieces = FetchMissingLog(CreateTermContext(), GetArchivedLsn(), end);
    if (!pieces.ok()) {
      spdlog::warn("cannot fetch the redo from LSN {} to {} from the storage nodes: {}", GetArchivedLsn(), end,
                   GetMessage(pieces.status()));
      return {};
    }
    RecordProbe("backup.gap_filled");
    spdlog::info("fetched the redo from LSN {} to {} from the storage nodes", GetArchivedLsn(), end);
    return *std::move(pieces);
  }

  // Archiving the older redo of a spool that has overflowed would keep it full, and so cause the next gap. Nor is any
  // of it restorable after a gap that stays, since the next snapshots are of the newest redo.
  bool DiscardSpoolOnce() {
    if (std::exchange(term_->has_discarded_spool, true)) return false;
    spool_.TrimUpTo(follower_->GetStatus().ok() ? spool_.GetLastBegin() : follower_->GetPosition());
    follower_->AcceptGap();
    return true;
  }

  void CompleteEntry(pb::LogEntry& entry) {
    entry.set_archiver(options_.name);
    entry.set_previous_write_ms(write_duration_ / 1ms);
    while (std::cmp_less(entry.segment_log_bytes_size(), view_.GetSegmentCount())) entry.add_segment_log_bytes(0);
    const pb::VolumeRecord& volume = *view_.GetVolume();
    entry.mutable_volume()->set_pages_per_segment(volume.pages_per_segment());
    entry.mutable_volume()->set_stripe_width(volume.stripe_width());
    entry.mutable_volume()->set_engine_name(volume.engine_name());
    entry.set_cut_id(view_.FindCutId(Lsn::FromValue(entry.log_run().last().lsn()).GetEpoch()).value_or(0));
    users_.AddSets(GetHistory(), entry);
    term_->collector->AddResults(entry);
    entry.set_begins_history(lineage_ == Lineage::kRolledBack);
    if (entry.begins_history()) return;
    term_->snapshots->AddResults(entry);
    term_->merger->AddResults(entry);
  }

  void HandleWrittenEntry() {
    UpdateLineage();
    // Without any snapshot, this may be an empty directory in the store's place, which must not stop the other
    // archivers.
    if (!ListReplayableRanges(GetCatalog()).empty()) unsaved_head_ = CreateBackupHead(options_.store_url, *archive_);
    if (archive_->GetLastEntry().begins_history()) {
      RecordProbe("backup.history_begun");
      spdlog::warn("the cluster has been rolled back, so its backup continues after a gap, with new snapshots");
      // Its jobs are those of the former history.
      term_.emplace(CreateTermContext());
    }
    term_->missing_log.reset();
    if (!std::exchange(term_->has_entry, true)) {
      RecordProbe("backup.term_started");
      spdlog::info("archiving the log from LSN {} to the backup {}",
                   Lsn::FromValue(archive_->GetLastEntry().log_run().begin_lsn()), archive_->GetStore().GetDirectory());
    }
    term_->snapshots->HandleEntry(archive_->GetLastEntry());
    term_->merger->HandleEntry(archive_->GetLastEntry());
    term_->collector->HandleEntry(archive_->GetLastEntry(), std::min(term_->snapshots->GetOldestJobNumber(),
                                                                     term_->merger->GetOldestJobNumber()));
  }

  void FinishStep(const absl::Status& step_status) {
    UpdateLineage();
    spool_.TrimUpTo(GetArchivedLsn());
    follower_->SkipTo(GetArchivedLsn());
    users_.TrimUpTo(GetArchivedLsn());
    if (!step_status.ok() && (previous_step_status_.ok() || GetTime() >= next_warning_time_)) {
      next_warning_time_ = GetTime() + 1min;
      spdlog::warn("cannot update the backup: {}", GetMessage(step_status));
    }
    previous_step_status_ = step_status;
    PublishStatus(step_status);
  }

  void PublishStatus(absl::Status problem) {
    ArchiverStatus status{.is_active = term_ && term_->has_entry, .spool_bytes = spool_.GetBytes()};
    status.has_failed = !problem.ok() || !write_status_.ok();
    std::optional<pb::Catalog> intact_catalog;
    if (UsesMissingRun(GetCatalog()) || !GetCatalog().lost_run_ids().empty()) {
      intact_catalog = OmitMissingRuns(GetCatalog());
      problem.Update(absl::DataLossError("the store lacks objects of the backup. `hexad backup verify` names them"));
    }
    status.is_store_damaged = intact_catalog || monitor_->IsStoreDamaged();
    const std::vector<RestorableRange> ranges = ListRestorableRanges(intact_catalog ? *intact_catalog : GetCatalog());
    if (!ranges.empty()) {
      status.earliest_time_us = ranges.front().first.time_us();
      status.latest_time_us = ranges.back().last.time_us();
      status.gap_count = ranges.size() - 1;
    }
    problem.Update(write_status_);
    const pb::LogPoint& head = GetHead(GetCatalog());
    if (head.time_us() != 0 && (ranges.empty() || ranges.back().last.lsn() != head.lsn() ||
                                ranges.back().history_id != GetCatalog().history_id())) {
      if (term_) problem.Update(term_->snapshots->GetStatus());
      problem.Update(absl::UnavailableError("waiting for a snapshot of every segment"));
    }
    problem.Update(follower_->GetStatus());
    status.problem = GetMessage(problem);
    const std::scoped_lock lock(status_mutex_);
    if (status.latest_time_us != status_.latest_time_us) latest_change_time_ = environment_.GetClock().GetTime();
    status_ = std::move(status);
  }

  Environment& environment_;
  metadata::ClusterStore& cluster_store_;
  ObjectStore& store_;
  const BackupKey key_;
  const ArchiverOptions options_;
  EventLoop* loop_ = nullptr;
  EventLoop* encode_loop_ = nullptr;
  EventLoop* merge_loop_ = nullptr;

  ClusterView view_{cluster_store_};
  absl::Status metadata_status_;
  // The follower's position before the last successful read of etcd.
  Lsn metadata_lsn_;
  // When that read began.
  TimePoint metadata_time_;
  // A read has lacked a cut that an earlier one had.
  bool is_view_rolled_back_ = false;
  UserHistory users_;
  pb::BackupHead recorded_head_;
  std::optional<pb::BackupHead> unsaved_head_;

  Lineage lineage_ = Lineage::kUnknown;
  bool has_compared_head_ = false;
  // Of the catalog's end, and since when they have been these.
  uint64_t head_history_id_ = 0;
  Epoch head_epoch_ = 0;
  TimePoint head_epoch_time_;

  LogSpool spool_{environment_.GetDisk(), options_};
  std::optional<LogFollower> follower_;
  std::optional<Archive> archive_;
  std::optional<StoreMonitor> monitor_;
  // The catalog was the newest one at some time from here on.
  TimePoint last_read_time_;
  TimePoint next_full_collection_time_;
  // Since when this standby has had redo, and seen the same newest log object.
  std::optional<TimePoint> wait_start_time_;
  std::optional<Term> term_;
  Duration write_duration_{};

  Event wakeup_;
  absl::Status previous_step_status_;
  // Of this archiver's last write, until another archiver has extended the log.
  absl::Status write_status_;
  TimePoint next_warning_time_;
  mutable std::mutex status_mutex_;
  ArchiverStatus status_{.problem = "waiting for the volume"};
  std::optional<TimePoint> latest_change_time_;
};

Archiver::Archiver(Environment& environment, metadata::ClusterStore& cluster_store, ObjectStore& store,
                   const BackupKey& key, ArchiverOptions options)
    : components_(std::make_unique<Components>(environment, cluster_store, store, key, std::move(options))) {}

Archiver::~Archiver() = default;

void Archiver::Start() { components_->Start(); }

ArchiverStatus Archiver::GetStatus() const { return components_->GetStatus(); }

void Archiver::Flush(TimePoint deadline) { components_->Flush(deadline); }

}  // namespace hexad::backup
