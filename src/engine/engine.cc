#include "engine/engine.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "absl/strings/numbers.h"
#include "absl/strings/strip.h"
#include "engine/cache/frame_observer.h"
#include "engine/error.h"
#include "engine/maintenance/cache_warmer.h"
#include "engine/maintenance/maintenance_worker.h"
#include "engine/maintenance/verifier.h"
#include "engine/transaction/session_transaction.h"
#include "protocol/format_version.h"
#include "runtime/fiber.h"
#include "runtime/probe.h"

namespace hexad::engine {
namespace {

// Follows the volume's role changes and redo stream, and hands out transactions.
class BTreeEngine final : public Engine {
 public:
  BTreeEngine(Environment& environment, volume::Volume& volume, const EngineOptions& options)
      : background_loop_(environment.CreateEventLoop("engine")), engine_(environment, volume, options, [this] {
          Spawn(background_loop_, [this] { RunMaintenance(engine_); });
        }) {
    Spawn(background_loop_, [this] { engine_.pool.GetOldVersions().Run(engine_.loops.GetCurrentIndex()); });
    environment.GetMetrics().AddCollector([this](MetricSink& sink) { CollectMetrics(sink); });
  }

  [[nodiscard]] Role GetRole() const override { return engine_.role; }

  std::unique_ptr<Transaction> CreateTransaction(SessionId session) override {
    return std::make_unique<SessionTransaction>(engine_, session);
  }

  [[nodiscard]] bool IsSatisfied(const OutputBarrier& barrier) const override {
    return barrier.lsn <= GetVisibleLsn() && !barrier.needs_leadership;
  }

  void WaitForBarrier(const OutputBarrier& barrier, TimePoint deadline) override {
    absl::Status status;
    // In this order the two waits overlap.
    if (barrier.needs_leadership) status = engine_.volume.ConfirmLeadership(deadline);
    if (status.ok() && barrier.lsn > GetVisibleLsn()) status = engine_.volume.WaitUntilDurable(barrier.lsn, deadline);
    if (!status.ok()) {
      throw Error(sql_state::kTransactionResolutionUnknown, "the outcome of the transaction is unknown: {}",
                  GetMessage(status));
    }
  }

  void MarkOutcomeUnknown(Lsn commit_lsn) override {
    if (commit_lsn > GetVisibleLsn()) engine_.snapshots.RaiseUnknownOutcomeLsn(commit_lsn);
  }

  [[nodiscard]] Lsn GetVisibleLsn() const override { return engine_.snapshots.GetVisibleLsn(); }

  bool WaitUntilVisible(Lsn lsn, TimePoint deadline) override {
    if (GetVisibleLsn() >= lsn) return true;
    std::unique_lock lock(position_mutex_);
    while (!engine_.snapshots.IsWriter()) {
      if (GetVisibleLsn() >= lsn) return true;
      if (!position_changed_.Wait(lock, deadline)) return false;
    }
    lock.unlock();
    return GetVisibleLsn() >= lsn || engine_.volume.WaitUntilDurable(lsn, deadline).ok();
  }

  std::vector<LockWait> ListLockWaits() override { return engine_.wait_graph.ListWaits(); }

  void HandleAttachment(Lsn position, bool is_contiguous) override {
    const bool is_first = !has_position_;
    MoveToPosition(position, is_contiguous);
    PublishPosition(position, false);
    if (is_first) Spawn(background_loop_, [this] { RetryWhile(Role::kStarting, &BTreeEngine::TryOpenAsReplica); });
  }

  void HandleRedo(std::span<const RedoRecord> records, Lsn position) override {
    engine_.snapshots.SetLoadLsn(position);
    engine_.pool.ApplyReplicaRedo(records, position, engine_.loops.GetCurrentIndex());
    for (const RedoRecord& record : records) {
      if (record.page == kFormatPage) engine_.snapshots.SetSchemaLsn(record.lsn);
    }
    if (position.GetCounter() == 0) ObserveRetainedFrames();
    PublishPosition(position, false);
    warmer_.ObserveRedo(records, engine_.loops.GetCurrentIndex());
  }

  void HandlePromotion(Lsn position, bool is_contiguous) override {
    MoveToPosition(position, is_contiguous);
    PublishPosition(position, true);
    Spawn(background_loop_, [this] {
      engine_.allocator.Open(engine_.loops.GetCurrentIndex());
      RetryWhile(Role::kReplica, &BTreeEngine::TryOpenAsWriter);
    });
  }

  void HandleDeposition() override { engine_.role = Role::kDeposed; }

  Lsn GetOldestSnapshot() override { return engine_.snapshots.GetOldestLsn(); }
  SnapshotList ListSnapshots() override { return engine_.snapshots.ListSnapshots(); }

  void HandleSuccessorChange(bool is_likely_successor) override { warmer_.SetEnabled(is_likely_successor); }

  absl::StatusOr<std::string> CheckContents() override { return VerifyContents(engine_, nullptr); }
  absl::StatusOr<std::string> CheckMonitoredContents(volume::CheckMonitor& monitor) override {
    return VerifyContents(engine_, &monitor);
  }

 private:
  // Snapshots from before a gap stay correct: a page loaded after it is either unchanged since, or too new for them,
  // and then they read their version from the volume.
  void MoveToPosition(Lsn position, bool is_contiguous) {
    engine_.snapshots.SetLoadLsn(position);
    if (has_position_ && !is_contiguous) ++dropped_cache_count_;
    if (!std::exchange(has_position_, true) || !is_contiguous) {
      RecordProbe("engine.cache_discarded");
      engine_.pool.DiscardAllPages();
      engine_.snapshots.SetSchemaLsn(position);
    }
    ObserveRetainedFrames();
  }

  void ObserveRetainedFrames() {
    if (frame_observer == nullptr) return;
    FramePool& frames = engine_.pool.GetFrames();
    const LoopIndex loop = engine_.loops.GetCurrentIndex();
    const auto observe_frame = [&](Frame& frame) {
      const PageId page_id = frame.GetPageId();
      if (OldVersionCache::IsVersionId(page_id)) return;
      if (const SharedLatch latch = engine_.pool.TryLatchShared(frame, page_id, loop, Access::kScan)) {
        ObserveFrame(engine_.volume, FrameEvent::kRetained, page_id, latch.GetPage());
      }
    };
    for (size_t index = 0; index < frames.GetInitializedFrameCount(); ++index) observe_frame(frames.GetFrame(index));
    for (Frame& frame : frames.GetPartialFrames().GetInitializedFrames()) observe_frame(frame);
  }

  void PublishPosition(Lsn position, bool is_writer) {
    const std::scoped_lock lock(position_mutex_);
    engine_.snapshots.SetReplicaLsn(position);
    if (is_writer) engine_.snapshots.BecomeWriter();
    position_changed_.NotifyAll();
  }

  // Repeats `attempt` until it succeeds or the role is past `last_role`.
  void RetryWhile(Role last_role, bool (BTreeEngine::*attempt)(SnapshotReader&, Lsn)) {
    const CallContext context{.loop = engine_.loops.GetCurrentIndex()};
    SnapshotReader reader(engine_.pool, context);
    for (; GetRole() <= last_role; Sleep(engine_.options.retry_period)) {
      try {
        Snapshot snapshot(engine_.snapshots);
        snapshot.Acquire(context.loop);
        if ((this->*attempt)(reader, snapshot.GetLsn())) return;
      } catch (const Error& error) {
        spdlog::warn("the engine cannot open the volume yet: {}", error.what());
      }
    }
  }

  bool TryOpenAsReplica(SnapshotReader& reader, Lsn snapshot) {
    if (ReadFormatVersion(reader, snapshot) == 0) return false;
    AdvanceRole(Role::kReplica);
    return true;
  }

  bool TryOpenAsWriter(SnapshotReader& reader, Lsn snapshot) {
    const uint32_t format_version = ReadFormatVersion(reader, snapshot);
    engine_.directory.OpenForWriting(reader, snapshot);
    const std::vector<TreeLocation> dropped_trees = TreeDirectory::ListTrees(reader, TreeState::kDropped, snapshot);
    if (format_version < kFormatVersion) {
      const auto load_pages = [](PageLoader& loader) { loader.LoadPage(kFormatPage); };
      const auto describe_changes = [](AtomicWrite& write) { write.MarkSchemaChange(); };
      engine_.committer.Commit({.loop = reader.GetLoop()}, {load_pages, describe_changes});
    }
    AdvanceRole(Role::kWriter);
    spdlog::info("the database is open for writing");
    for (const TreeLocation& location : dropped_trees) engine_.maintenance.AddDroppedTree(location.tree);
    engine_.maintenance.StartWorker();
    return true;
  }

  // Returns 0 for a volume that no writer has formatted.
  uint32_t ReadFormatVersion(SnapshotReader& reader, Lsn snapshot) {
    Page page;
    reader.CopyPage(kFormatPage, snapshot, Access::kNormal, page);
    if (page.lsn == Lsn()) return 0;
    const std::string_view data = GetRawData(page);
    const std::string_view text = data.substr(0, data.find('\0'));
    absl::string_view marker(text.data(), text.size());
    uint32_t version = 0;
    if (!absl::ConsumePrefix(&marker, std::string(kFormatMarkerPrefix)) || !absl::SimpleAtoi(marker, &version) ||
        !IsReadableFormatVersion(version)) {
      engine_.environment.ExitProcess(fmt::format(
          "the volume's contents are not in the format \"{}{}\" or an older one", kFormatMarkerPrefix, kFormatVersion));
    }
    return version;
  }

  // Roles only advance, in the order of their declaration.
  void AdvanceRole(Role role) {
    Role current_role = engine_.role;
    while (current_role < role && !engine_.role.compare_exchange_weak(current_role, role)) {
    }
  }

  void CollectMetrics(MetricSink& sink) {
    engine_.pool.CollectMetrics(sink);
    engine_.writer.CollectMetrics(sink);
    sink.AddCounter("hexad_engine_cache_drops_total", "Times that the cache was emptied because redo was missed.",
                    static_cast<double>(dropped_cache_count_));
    sink.AddCounter("hexad_engine_warming_loads_total", "Pages that the likely successor has loaded ahead of need.",
                    static_cast<double>(warmer_.GetLoadCount()));
    sink.AddCounter("hexad_engine_lock_waits_total", "Lock requests that had to suspend.",
                    static_cast<double>(engine_.wait_graph.GetWaitCount()));
    sink.AddCounter("hexad_engine_deadlocks_total", "Statements cancelled to end a deadlock.",
                    static_cast<double>(engine_.wait_graph.GetDeadlockCount()));
  }

  EventLoop& background_loop_;
  Components engine_;
  CacheWarmer warmer_{engine_, background_loop_};
  // Used only by the listener's calls, which do not overlap.
  bool has_position_ = false;
  std::atomic<uint64_t> dropped_cache_count_ = 0;
  std::mutex position_mutex_;
  ConditionVariable position_changed_;
};

}  // namespace

std::unique_ptr<Engine> CreateEngine(Environment& environment, volume::Volume& volume, const EngineOptions& options) {
  return std::make_unique<BTreeEngine>(environment, volume, options);
}

}  // namespace hexad::engine
