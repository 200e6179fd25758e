#include "volume/cluster_volume.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <mutex>
#include <optional>

#include "protocol/chunk.h"
#include "protocol/cuts.h"
#include "protocol/log_segment.h"
#include "rpc/rpc_server.h"
#include "runtime/fiber.h"
#include "volume/argument_checks.h"
#include "volume/engine_check.h"
#include "volume/failover/claim_throttle.h"
#include "volume/failover/election.h"
#include "volume/failover/writer_term.h"
#include "volume/reader/batch_reader.h"
#include "volume/reader/outline_reader.h"
#include "volume/reader/page_reader.h"
#include "volume/replica/log_service.h"
#include "volume/replica/redo_follower.h"
#include "volume/volume_metrics.h"

namespace hexad::volume {
namespace {

constexpr Duration kStatusRefreshTimeout = 1s;
// No volume has more segments than this.
constexpr uint32_t kMaxSegmentIncrease = 65'536;
// No record gets an LSN from here on, because a term ends with 2^36 LSNs left in its epoch. Append returns the next one
// after a refusal, so adding the record count minus one stays in this range.
constexpr Lsn kMinRefusedLsn(Lsn::kMaxEpoch, Lsn::kMaxCounter - (uint64_t{1} << 35));

std::vector<EventLoop*> CreateLoops(Environment& environment, std::string_view name, size_t count) {
  std::vector<EventLoop*> loops(std::max<size_t>(count, 1));
  for (size_t index = 0; index < loops.size(); ++index)
    loops[index] = &environment.CreateEventLoop(fmt::format("{}-{}", name, index));
  return loops;
}

// The segment positions cover every record up to the result. That can be below the readable LSN, because the tail index
// raises them only for whole ranges, and a replica's range can span it.
Lsn FindPositionsLsn(const TailIndex& tail_index, Lsn durable_lsn) {
  const Lsn readable_lsn = tail_index.GetReadableLsn(durable_lsn);
  for (const BatchPointer& batch : tail_index.ListBatches(Lsn::GetMax())) {
    for (std::string_view input = batch->encoded_chunks; !input.empty();) {
      const absl::StatusOr<Chunk> chunk = ConsumeChunk(input);
      HEXAD_CHECK(chunk.ok(), "{}", GetMessage(chunk.status()));
      if (chunk->segment == kLogSegment) return std::min(readable_lsn, Lsn::FromValue(chunk->first.GetValue() - 1));
    }
  }
  return readable_lsn;
}

absl::Status MakeNotWriterError() { return absl::UnavailableError("this server is not the writer"); }

// Connects the roles: a follower from the start, and a writer term once this server wins an election.
class ClusterVolume final : public Volume {
 public:
  ClusterVolume(Environment& environment, metadata::ClusterStore& store, const VolumeOptions& options,
                PeerService* peer_service)
      : state_{environment, store, options,
               Topology(environment.GetNetwork(), CreateLoops(environment, "volume", options.network_thread_count),
                        CreateLoops(environment, "read", options.read_thread_count), options.relay_groups_per_site),
               MetadataPoller(store, options.metadata_poll_period,
                              [this](const metadata::VolumeView& view) { HandleView(view); })},
        peer_service_(peer_service),
        options_status_(CheckOptions(options)) {}

  void Start(VolumeListener& listener) override {
    if (!options_status_.ok()) return spdlog::error("ignoring Start: {}", GetMessage(options_status_));
    if (is_started_.exchange(true)) return spdlog::error("ignoring Start: the volume has already been started");
    listener_ = &listener;
    state_.store.RestartAfterRebuild(state_.environment);
    follower_.emplace(state_, listener, backlog_);
    state_.environment.GetMetrics().AddCollector([this](MetricSink& sink) {
      ExportMetrics(GetStatus(), sink);
      ExportMetrics(read_counters_, sink);
      if (FindLogWriter() != nullptr) ExportMetrics(state_.commit_latencies, sink);
      // No writer reports the lag of such a replica, which still serves reads.
      if (const std::optional<Duration> duration = follower_->GetDetachedDuration()) {
        ExportReplicaLag(state_.options.name, std::chrono::duration<double>(*duration).count(), sink);
      }
    });
    // Lease renewal has a loop to itself, where no load can delay it.
    EventLoop& control_loop = state_.environment.CreateEventLoop("volume-control");
    Spawn(control_loop, [this] { state_.metadata.Run(); });
    EventLoop& peer_loop = state_.environment.CreateEventLoop("volume-peers");
    Spawn(control_loop, [this, &peer_loop] { RunRoles(peer_loop); });
    Spawn(control_loop, [this] { RefreshConnections(); });
    Spawn(state_.environment.CreateEventLoop("read-batches"), [this] { batch_reader_.Run(); });
    Spawn(peer_loop, [this] { backlog_.RunTrimming(); });
    Spawn(peer_loop, [this] {
      ServePeers();
      follower_->Run();
    });
  }

  [[nodiscard]] VolumeGeometry GetGeometry() const override {
    const std::shared_ptr<const ObservedView> view = state_.metadata.GetView();
    if (!view->volume.has_value()) return {};
    return {view->volume->pages_per_segment(), view->volume->stripe_width()};
  }

  [[nodiscard]] Lsn GetDurableLsn() const override { return state_.commit_lsn.GetLsn(); }

  absl::Status WaitUntilDurable(Lsn lsn, TimePoint deadline) override {
    if (const LogWriter* const log_writer = FindLogWriter()) log_writer->ExpectCommit();
    HEXAD_RETURN_IF_ERROR(WaitForPosition(lsn, deadline));
    // Each cut up to the durable LSN's epoch is in the view, or the follower has crossed it.
    if (lsn.GetEpoch() != GetDurableLsn().GetEpoch() && lsn.GetCounter() != 0 &&
        (IsVoid(state_.metadata.GetView()->volume->volume_epoch(), lsn) || follower_->IsVoidByCrossedCut(lsn)))
        [[unlikely]] {
      return MakeError(absl::StatusCode::kNotFound, "LSN {} is not durable: a later writer's recovery discarded it",
                       lsn);
    }
    return absl::OkStatus();
  }

  absl::Status ReadPage(PageId page_id, Lsn snapshot, Page& page, TimePoint deadline) override {
    HEXAD_RETURN_IF_ERROR(CheckStarted());
    HEXAD_RETURN_IF_ERROR(CheckCanSuspend());
    HEXAD_RETURN_IF_ERROR(WaitForPosition(snapshot, deadline));
    HEXAD_RETURN_IF_ERROR(CheckPageExists(page_id, deadline));
    return page_reader_.ReadPage(page_id, snapshot, page, deadline,
                                 std::bind_front(&ClusterVolume::GetMembersAt, this));
  }

  void StartRead(PageId page_id, const std::optional<CellQuery>& query, Lsn min_snapshot, Page& page,
                 ReadCallback callback) override {
    if (callback == nullptr) return spdlog::error("ignoring StartRead: callback is null");
    EventLoop* loop = EventLoop::GetCurrent();
    const Lsn durable_lsn = GetDurableLsn();
    if (loop != nullptr && durable_lsn != Lsn() && min_snapshot <= durable_lsn && page_id.index < pages_per_segment_) {
      const bool is_key_oversized = query.has_value() && query->key.size() > kPagePayloadBytes;
      return batch_reader_.StartRead(page_id, is_key_oversized ? std::nullopt : query, min_snapshot, page,
                                     std::move(callback));
    }
    if (loop == nullptr) loop = state_.topology.GetCallLoops().front();
    loop->Post([callback = std::move(callback)]() mutable { callback(false); });
  }

  void ReadOutlines(std::span<const PageId> page_ids, Lsn snapshot, OutlineVisitor visit) override {
    if (CheckCanSuspend().ok() && WaitForPosition(snapshot, GetTime() + state_.options.silence_timeout).ok()) {
      outline_reader_.ReadOutlines(page_ids, snapshot, visit);
    }
  }

  absl::Status CheckWriteAvailability() override {
    LogWriter* log_writer = FindLogWriter();
    return log_writer == nullptr ? MakeRoleError() : log_writer->GetAdmission().CheckWriteAvailability();
  }

  absl::Status CheckSpace() override {
    LogWriter* log_writer = FindLogWriter();
    return log_writer == nullptr ? MakeRoleError() : log_writer->GetAdmission().CheckSpace();
  }

  absl::Status CheckCommitSize(const RedoTransaction& transaction, bool adds_data) override {
    // AdmitWrite has reported any other role, and Append reports a later change.
    LogWriter* log_writer = FindLogWriter();
    return log_writer == nullptr ? absl::OkStatus()
                                 : log_writer->GetAdmission().CheckCommitSize(transaction, adds_data);
  }

  absl::Status AdmitWrite(TimePoint deadline) override {
    LogWriter* log_writer = FindLogWriter();
    return log_writer == nullptr ? MakeRoleError() : log_writer->GetAdmission().AdmitWrite(deadline);
  }

  absl::StatusOr<LsnRange> TryAppend(const RedoTransaction& transaction) override {
    LogWriter* log_writer = FindLogWriter();
    if (log_writer == nullptr) return MakeRoleError();
    HEXAD_RETURN_IF_ERROR(CheckTransaction(transaction, log_writer->GetSegmentCount(), pages_per_segment_));
    const Lsn first_lsn = log_writer->Append(transaction);
    return LsnRange{first_lsn, first_lsn + (transaction.GetEntries().size() - 1)};
  }

  Lsn Append(const RedoTransaction& transaction) override {
    const absl::StatusOr<LsnRange> range = TryAppend(transaction);
    return range.ok() ? range->first : RecordRefusal(range.status());
  }

  absl::Status ConfirmLeadership(TimePoint deadline) override {
    return FindLogWriter() == nullptr ? MakeRoleError() : FindTerm()->ConfirmLeadership(deadline);
  }

  [[nodiscard]] uint32_t GetSegmentCount() const override {
    const LogWriter* log_writer = FindLogWriter();
    return log_writer == nullptr ? 0 : log_writer->GetSegmentCount();
  }

  void RequestSegments(uint32_t segment_count) override {
    if (FindLogWriter() == nullptr) return spdlog::error("ignoring RequestSegments: {}", GetMessage(MakeRoleError()));
    if (segment_count > GetSegmentCount() + kMaxSegmentIncrease) {
      return spdlog::error("ignoring RequestSegments: segment_count {} adds more than {} segments", segment_count,
                           kMaxSegmentIncrease);
    }
    FindTerm()->GetLease().RequestSegments(segment_count);
  }

 private:
  [[nodiscard]] absl::Status CheckStarted() const {
    if (is_started_) return absl::OkStatus();
    return options_status_.ok() ? absl::FailedPreconditionError("Volume::Start has not been called") : options_status_;
  }

  [[nodiscard]] absl::Status MakeRoleError() const {
    HEXAD_RETURN_IF_ERROR(CheckStarted());
    return MakeNotWriterError();
  }

  // Returns an LSN for which WaitForPosition returns `refusal`.
  Lsn RecordRefusal(const absl::Status& refusal) {
    // The SQL engine applies a transaction to its cache before it waits, so it must not continue.
    HEXAD_CHECK(state_.options.engine_name != kSqlEngineName, "{}", GetMessage(refusal));
    const std::scoped_lock lock(refusal_mutex_);
    latest_refusal_ = MakeError(refusal.code(), "Append refused the transaction: {}", GetMessage(refusal));
    spdlog::error("{}", GetMessage(latest_refusal_));
    return kMinRefusedLsn + 1;
  }

  absl::Status WaitForPosition(Lsn lsn, TimePoint deadline) {
    if (lsn >= kMinRefusedLsn) [[unlikely]] {
      const std::scoped_lock lock(refusal_mutex_);
      return latest_refusal_;
    }
    HEXAD_RETURN_IF_ERROR(CheckStarted());
    return state_.commit_lsn.WaitFor(lsn, deadline);
  }

  absl::Status CheckPageExists(PageId page_id, TimePoint deadline) {
    if (GetDurableLsn() == Lsn()) {
      return absl::FailedPreconditionError("ReadPage was called before the first HandleAttachment or HandlePromotion");
    }
    // A replica may get a new segment's redo before its membership. The second view is read after this call began.
    for (int view_count = 0; view_count < 2 && page_id.segment >= state_.topology.GetSegmentCount(); ++view_count) {
      state_.metadata.RequestRefresh();
      state_.metadata.WaitForView(deadline);
      if (GetTime() >= deadline) {
        return MakeError(absl::StatusCode::kDeadlineExceeded, "the membership of segment {} is not known yet",
                         page_id.segment);
      }
    }
    return CheckPageId(page_id, state_.topology.GetSegmentCount(), pages_per_segment_);
  }

  [[nodiscard]] WriterTerm* FindTerm() const { return published_term_.load(std::memory_order_acquire); }

  [[nodiscard]] LogWriter* FindLogWriter() const {
    const WriterTerm* term = FindTerm();
    return term == nullptr ? nullptr : term->GetLogWriter();
  }

  [[nodiscard]] MemberSet GetMembersAt(const Route& route, Lsn lsn) const {
    const LogWriter* log_writer = FindLogWriter();
    return log_writer == nullptr ? ~MemberSet{0} : log_writer->GetMembersAt(route, lsn);
  }

  void HandleView(const metadata::VolumeView& view) {
    if (view.volume.has_value()) {
      CheckRecordedEngine(state_, *view.volume);
      if (pages_per_segment_ == 0) pages_per_segment_ = view.volume->pages_per_segment();
    }
    const bool is_likely_successor = view.lease.likely_successor() == state_.options.name;
    if (std::exchange(is_likely_successor_, is_likely_successor) != is_likely_successor) {
      spdlog::info("this server is {} the likely successor", is_likely_successor ? "now" : "no longer");
      listener_->HandleSuccessorChange(is_likely_successor);
    }
    if (term_.has_value()) {
      term_->HandleView(view);
    } else {
      state_.topology.ApplyView(view);
    }
  }

  [[noreturn]] void RunRoles(EventLoop& peer_loop) {
    CheckUnrecordedEngine(state_);
    // Nothing suspends between the view that shows the claim and the start of the term, so the term sees every later
    // view, and the topology never holds a membership from after a deposition.
    const auto handle_switchover = [this] {
      if (peer_service_ != nullptr) peer_service_->HandleSwitchover();
    };
    published_term_ =
        &term_.emplace(state_, *listener_, backlog_, peer_loop, WinElection(state_, *follower_), handle_switchover);
    follower_->Stop();
    term_->Run(*follower_);
  }

  [[noreturn]] void RefreshConnections() {
    const VolumeOptions& options = state_.options;
    while (!state_.metadata.WaitForView(kNoDeadline)->volume.has_value()) {
    }
    while (true) {
      const TimePoint start_time = GetTime();
      for (const Node* node : state_.topology.ListNodes()) {
        node->GetClient()->StartCall(pb::NodeStatusRequest(), GetTime() + options.silence_timeout,
                                     [](const absl::StatusOr<std::string_view>&) {});
        Sleep(options.connection_refresh_interval);
      }
      SleepUntil(start_time + options.connection_refresh_period);
    }
  }

  void ServePeers() {
    rpc_server_.HandleCalls<pb::ServerStatusRequest, pb::ServerStatus>(
        [this](const pb::ServerStatusRequest& request, pb::ServerStatus& status) {
          state_.metadata.WaitForRevision(request.min_revision(), GetTime() + kStatusRefreshTimeout);
          status = GetStatus();
          if (peer_service_ != nullptr) peer_service_->FillStatus(status);
          return absl::OkStatus();
        });
    rpc_server_.HandleCalls<pb::WitnessRequest, pb::WitnessRecord>(
        [this](const pb::WitnessRequest&, pb::WitnessRecord& record) {
          record = CreateWitnessRecord(state_);
          return absl::OkStatus();
        });
    rpc_server_.HandleCancellableCalls<pb::VerifyRequest, pb::VerifyReply>(
        [this](const pb::VerifyRequest& request, pb::VerifyReply& reply, const std::atomic<bool>& is_disconnected) {
          return FindTerm() == nullptr ? MakeNotWriterError() : FindTerm()->Verify(request, reply, is_disconnected);
        });
    rpc_server_.HandleStreams<pb::OpenRedoStream>([this](const pb::OpenRedoStream& request, Channel& channel) {
      return FindTerm() == nullptr ? MakeNotWriterError() : FindTerm()->ServeReplica(request, channel);
    });
    rpc_server_.HandleStreams<pb::OpenForwardedStream>(
        [this](const pb::OpenForwardedStream& request, Channel& channel) {
          return follower_->ForwardRedo(request, channel);
        });
    AddLogServiceHandlers(rpc_server_, backlog_,
                          {.is_attached_replica = [this] { return follower_->IsAttached(); },
                           .is_writer = [this] { return FindLogWriter() != nullptr && FindTerm()->IsServing(); },
                           .append_empty_commit = [this] { FindTerm()->AppendEmptyCommit(); },
                           .get_durable_lsn = [this] { return GetDurableLsn(); },
                           // The positions rise before the readable LSN does, and a braced list is evaluated in order.
                           .get_segment_lsns =
                               [this] {
                                 return std::pair{FindPositionsLsn(state_.tail_index, GetDurableLsn()),
                                                  state_.segment_positions.ListPositions()};
                               },
                           .get_volume_epoch =
                               [this] {
                                 const std::shared_ptr<const ObservedView> view = state_.metadata.GetView();
                                 return view != nullptr && view->volume ? view->volume->volume_epoch()
                                                                        : pb::VolumeEpoch();
                               }});
    if (peer_service_ != nullptr) peer_service_->AddHandlers(rpc_server_, [this] { return GetServerView(); });
    const VolumeOptions& options = state_.options;
    const std::string& address = options.listen_address.empty() ? options.peer_address : options.listen_address;
    if (const absl::Status status = rpc_server_.Listen(state_.environment.GetNetwork(), address); !status.ok()) {
      state_.environment.ExitProcess(fmt::format("cannot listen on {}: {}", address, GetMessage(status)));
    }
  }

  [[nodiscard]] ServerView GetServerView() const {
    const std::shared_ptr<const ObservedView> view = state_.metadata.GetView();
    return {.name = state_.options.name,
            .site = state_.options.site,
            .epoch = GetDurableLsn().GetEpoch(),
            .is_attached = follower_->IsAttached(),
            .writer_address = view->volume.has_value() ? view->volume->writer_address() : ""};
  }

  pb::ServerStatus GetStatus() {
    const std::shared_ptr<const ObservedView> view = state_.metadata.GetView();
    pb::ServerStatus status;
    status.set_name(state_.options.name);
    status.set_site(state_.options.site);
    status.set_role(follower_->GetLastCommitTime() == TimePoint() ? pb::ServerStatus::STARTING
                                                                  : pb::ServerStatus::REPLICA);
    if (view->volume.has_value()) status.set_epoch(view->volume->volume_epoch().epoch());
    status.set_revision(view->revision);
    status.set_durable_lsn(GetDurableLsn().GetValue());
    status.set_page_reads(read_counters_.read_count);
    status.set_page_read_requests(read_counters_.request_count);
    status.set_read_bytes_received(read_counters_.received_bytes);
    if (WriterTerm* term = FindTerm()) {
      term->FillStatus(status);
    } else {
      status.set_claim_delay_s(std::chrono::ceil<std::chrono::seconds>(GetRemainingClaimDelay(state_, *view)).count());
    }
    return status;
  }

  VolumeState state_;
  PeerService* const peer_service_;
  const absl::Status options_status_;
  std::atomic<bool> is_started_ = false;
  // As in GetGeometry, which takes a lock.
  std::atomic<uint32_t> pages_per_segment_ = 0;
  std::mutex refusal_mutex_;
  absl::Status latest_refusal_ = absl::InvalidArgumentError("lsn is beyond every LSN that a record can have");
  VolumeListener* listener_ = nullptr;
  bool is_likely_successor_ = false;
  ReadCounters read_counters_;
  OutlineReader outline_reader_{state_};
  PageReader page_reader_{state_, read_counters_};
  BatchReader batch_reader_{state_, read_counters_, std::bind_front(&ClusterVolume::GetMembersAt, this)};
  RpcServer rpc_server_;
  RedoBacklog backlog_{state_.commit_lsn, state_.tail_index, state_.options.replica_backlog_bytes,
                       state_.options.heartbeat_period, state_.options.max_undistributed_bytes};
  std::optional<RedoFollower> follower_;
  // Set on the control loop; other loops use the pointer.
  std::optional<WriterTerm> term_;
  std::atomic<WriterTerm*> published_term_ = nullptr;
};

}  // namespace

std::unique_ptr<Volume> CreateClusterVolume(Environment& environment, metadata::ClusterStore& store,
                                            const VolumeOptions& options, PeerService* peer_service) {
  return std::make_unique<ClusterVolume>(environment, store, options, peer_service);
}

}  // namespace hexad::volume
