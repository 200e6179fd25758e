#include "backup/archiver/archiver.h"

#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>

#include <deque>
#include <mutex>

#include "backup/archiver/gap_filler.h"
#include "backup/archiver/garbage_collector.h"
#include "backup/archiver/log_encoder.h"
#include "backup/archiver/log_merger.h"
#include "backup/archiver/snapshot_scheduler.h"
#include "backup/format/object_names.h"
#include "runtime/probe.h"

namespace hexad::backup {
namespace {

using google::protobuf::util::MessageDifferencer;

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

bool HaveSameUsers(const pb::UserSet& left, const pb::UserSet& right) {
  return std::ranges::equal(left.users(), right.users(), [](const pb::User& one, const pb::User& other) {
    return MessageDifferencer::Equals(one, other);
  });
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
    return status_;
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
  [[nodiscard]] Lsn GetArchivedLsn() const { return Lsn::FromValue(GetHead(GetCatalog()).lsn()); }

  [[noreturn]] void Run() {
    follower_.emplace(environment_, options_, view_, spool_);
    if (const absl::Status status = spool_.RemoveOldFiles(); !status.ok()) {
      spdlog::warn("cannot empty the log's spool: {}", GetMessage(status));
    }
    Spawn([this] { ReadMetadataForever(); });
    while (!view_.GetVolume()) Sleep(options_.write_period / 10);
    archive_.emplace(ArchiveStore(store_, key_, FormatArchiveDirectory(view_.GetVolume()->volume_id(), key_)));
    // The stream resumes at the backup's end. While the store is unreachable, it starts at the newest redo.
    FinishStep(RunStandbyStep());
    Spawn([this] { follower_->Run(); });
    while (true) {
      const TimePoint start_time = GetTime();
      const uint64_t previous_number = GetCatalog().log_number();
      const absl::Status status = term_ ? WriteEntry() : RunStandbyStep();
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
      const Lsn position = follower_->GetPosition();
      const TimePoint deadline = GetTime() + 3 * options_.request_timeout;
      absl::StatusOr<std::vector<pb::User>> users = cluster_store_.ListUsers(deadline);
      metadata_status_ = users.ok() ? view_.Refresh(deadline) : users.status();
      if (metadata_status_.ok()) {
        pb::UserSet user_set;
        // The change came after the previous read. A restore should rather have a new password than lack it.
        user_set.set_lsn(std::exchange(metadata_lsn_, position).GetValue());
        user_set.mutable_users()->Add(users->begin(), users->end());
        if (user_sets_.empty() || !HaveSameUsers(user_sets_.back(), user_set))
          user_sets_.push_back(std::move(user_set));
      }
      Sleep(options_.write_period / 4);
    }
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
    if (spool_.IsEmpty() || GetTime() - *wait_start_time_ < GetTakeoverDelay()) return absl::OkStatus();
    wait_start_time_.reset();
    HEXAD_RETURN_IF_ERROR(CheckCreationIsExclusive(archive_->GetStore()));
    term_.emplace(CreateTermContext());
    return absl::OkStatus();
  }

  TermContext CreateTermContext() { return {environment_, options_, *archive_, view_, *follower_, *merge_loop_}; }

  // After a pause, the log objects that follow the catalog may have been deleted, and would be created again. A pause
  // can also stop the clock, so the refreshes are periodic.
  absl::Status ReadStore() {
    const TimePoint start_time = GetTime();
    const bool is_refresh_due = start_time >= next_refresh_time_;
    HEXAD_RETURN_IF_ERROR(is_refresh_due ? archive_->Refresh() : archive_->ReadNewEntries());
    if (is_refresh_due) next_refresh_time_ = start_time + GetCollectionPeriod(options_) / 2;
    last_read_time_ = start_time;
    return absl::OkStatus();
  }

  [[nodiscard]] Duration GetTakeoverDelay() const {
    const Duration rank_delay = options_.write_period * options_.rank / 2;
    if (GetCatalog().log_number() == 0) return rank_delay;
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
    if (GetTime() >= next_refresh_time_ || GetTime() - last_read_time_ > options_.takeover_timeout + write_duration_) {
      const uint64_t previous_id = GetCatalog().log_id();
      absl::Status status = ReadStore();
      if (GetCatalog().log_id() != previous_id) EndTerm();
      if (!term_ || !status.ok()) return status;
    }
    const TimePoint start_time = GetTime();
    std::vector<LogPiecePointer> pieces = spool_.ReadPieces(options_.max_entry_bytes);
    if (pieces.empty()) return absl::OkStatus();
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
      status = EncodeLogRun(archive_->GetStore(), GetCatalog().log_number() + 1, pieces, GetHead(GetCatalog()),
                            environment_.GetClock().GetWallTime(), contents);
    });
    if (absl::IsDataLoss(status)) {
      // A repetition would fail too, and a gap heals.
      spdlog::error("dropping the spooled log up to LSN {}: {}", pieces.back()->end, GetMessage(status));
      RecordProbe("backup.malformed_redo");
      spool_.TrimUpTo(pieces.back()->end);
    }
    HEXAD_RETURN_IF_ERROR(status);
    CompleteEntry(*contents.header.mutable_log_entry());
    const Lsn previous_lsn = GetArchivedLsn();
    status = archive_->AppendEntry(std::move(contents));
    if (absl::IsAborted(status)) {
      RecordProbe("backup.append_conflict");
      EndTerm();
      return absl::OkStatus();
    }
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
    const pb::UserSet* previous = GetCatalog().user_sets().empty() ? nullptr : &*GetCatalog().user_sets().rbegin();
    for (size_t index = 0; index < user_sets_.size(); ++index) {
      const pb::UserSet& user_set = user_sets_[index];
      if (user_set.lsn() >= entry.log_run().last().lsn()) break;
      // Another archiver may have stored newer users than this one has read.
      const Lsn read_lsn = index + 1 < user_sets_.size() ? Lsn::FromValue(user_sets_[index + 1].lsn()) : metadata_lsn_;
      if (previous != nullptr && (read_lsn < GetArchivedLsn() || HaveSameUsers(*previous, user_set))) continue;
      pb::UserSet& added = *entry.add_user_sets() = user_set;
      added.set_lsn(previous == nullptr ? 0 : std::max({user_set.lsn(), previous->lsn(), GetArchivedLsn().GetValue()}));
      previous = &added;
    }
    term_->snapshots->AddResults(entry);
    term_->merger->AddResults(entry);
    term_->collector->AddResults(entry);
  }

  void HandleWrittenEntry() {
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
    spool_.TrimUpTo(GetArchivedLsn());
    follower_->SkipTo(GetArchivedLsn());
    while (user_sets_.size() > 1 && user_sets_[1].lsn() < GetArchivedLsn().GetValue()) user_sets_.pop_front();
    if (!step_status.ok() && (previous_step_status_.ok() || GetTime() >= next_warning_time_)) {
      next_warning_time_ = GetTime() + 1min;
      spdlog::warn("cannot update the backup: {}", GetMessage(step_status));
    }
    previous_step_status_ = step_status;

    ArchiverStatus status{.is_active = term_ && term_->has_entry, .spool_bytes = spool_.GetBytes()};
    const std::vector<RestorableRange> ranges = ListRestorableRanges(GetCatalog());
    if (!ranges.empty()) {
      status.earliest_time_us = ranges.front().first.time_us();
      status.latest_time_us = ranges.back().last.time_us();
      status.gap_count = ranges.size() - 1;
    }
    absl::Status problem = step_status;
    if (!GetCatalog().log_runs().empty() &&
        (ranges.empty() || ranges.back().last.lsn() != GetArchivedLsn().GetValue())) {
      if (term_) problem.Update(term_->snapshots->GetStatus());
      problem.Update(absl::UnavailableError("waiting for a snapshot of every segment"));
    }
    problem.Update(follower_->GetStatus());
    status.problem = GetMessage(problem);
    const std::scoped_lock lock(status_mutex_);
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
  // As read from etcd, oldest first. Only the first may begin below the backup's end.
  std::deque<pb::UserSet> user_sets_;

  LogSpool spool_{environment_.GetDisk(), options_};
  std::optional<LogFollower> follower_;
  std::optional<Archive> archive_;
  // The catalog was the newest one at some time from here on.
  TimePoint last_read_time_;
  TimePoint next_refresh_time_;
  // Since when this standby has had redo, and seen the same newest log object.
  std::optional<TimePoint> wait_start_time_;
  std::optional<Term> term_;
  Duration write_duration_{};

  Event wakeup_;
  absl::Status previous_step_status_;
  TimePoint next_warning_time_;
  mutable std::mutex status_mutex_;
  ArchiverStatus status_{.problem = "waiting for the volume"};
};

Archiver::Archiver(Environment& environment, metadata::ClusterStore& cluster_store, ObjectStore& store,
                   const BackupKey& key, ArchiverOptions options)
    : components_(std::make_unique<Components>(environment, cluster_store, store, key, std::move(options))) {}

Archiver::~Archiver() = default;

void Archiver::Start() { components_->Start(); }

ArchiverStatus Archiver::GetStatus() const { return components_->GetStatus(); }

void Archiver::Flush(TimePoint deadline) { components_->Flush(deadline); }

}  // namespace hexad::backup
