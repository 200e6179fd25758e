#include "daemon/etcd/supervisor.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "absl/strings/numbers.h"
#include "daemon/access_control.h"
#include "daemon/admin/cluster_client.h"
#include "daemon/etcd/client_port.h"
#include "daemon/etcd/data_check.h"
#include "daemon/etcd/etcd_process.h"
#include "daemon/etcd/member_identity.h"
#include "daemon/etcd/member_records.h"
#include "daemon/etcd/member_survey.h"
#include "daemon/etcd/mtu_fault_detector.h"
#include "daemon/etcd/raft_log.h"
#include "metadata/rebuild/rebuild_writer.h"
#include "runtime/authenticator.h"
#include "runtime/backoff.h"
#include "runtime/check.h"
#include "runtime/fiber.h"
#include "runtime/host/command_error.h"
#include "runtime/system/boot_directory.h"
#include "runtime/system/file_descriptor.h"

namespace hexad {
namespace {

namespace fs = std::filesystem;
using State = pb::EtcdMemberState;
using Action = StartDecision::Action;

constexpr Duration kSurveyTimeout = 2s;
constexpr Duration kSurveyPeriod = 50ms;
// A member that replies within this time of the others keeps its identity, which is faster than replacing it.
constexpr Duration kLastMemberTimeout = 1s;
// An admitted member that has committed nothing this long after the others have a leader is taken to have stalled.
constexpr Duration kResumeTimeout = 5s;
// Bounds the delay of a verified member's start by a silent peer.
constexpr Duration kCertificateSurveyTimeout = 250ms;
constexpr Duration kRevocationPeriod = 500ms;
constexpr Duration kFirstFounderTimeout = 3s;
// Bounds how far the marker lags the log.
constexpr Duration kLogPollPeriod = 50ms;
constexpr Duration kStatusPeriod = 250ms;
constexpr Duration kOwnRegistrationTimeout = 5s;
constexpr Duration kMtuSurveyPeriod = 2s;
// Half of the large request's timeout, so that a member which is merely slow misses this one first.
constexpr Duration kSmallRequestTimeout = kMtuSurveyPeriod / 2;
constexpr Duration kShutdownTimeout = 15s;
// For a killed etcd, which may be in a slow fsync.
constexpr std::chrono::seconds kExitTimeout = 60s;
constexpr size_t kStackBytes = size_t{1} << 20;
// Beyond this the cause is lasting, and the process reports it by exiting.
constexpr int kMaxJoinAttemptCount = 8;

Path CreateDataDirectory(const ProcessDirectory& directory, const ProcessConfig& member) {
  const Path data_directory = directory.GetDataDirectory(member);
  fs::create_directories(data_directory);
  // It holds the users' verifiers, and may hold etcd's socket.
  fs::permissions(data_directory, fs::perms::owner_all);
  return data_directory;
}

bool IsUnlinked(const FileDescriptor& file) {
  struct stat attributes{};
  return fstat(file.GetNumber(), &attributes) == 0 && attributes.st_nlink == 0;
}

void SpawnOrExit(Environment& environment, const ProcessConfig& member, Task body) {
  Spawn(
      *EventLoop::GetCurrent(),
      [&environment, &member, body = std::move(body)]() mutable {
        try {
          body();
        } catch (const std::exception& error) {
          environment.ExitProcess(fmt::format("cannot run {}: {}", member.name, error.what()));
        }
      },
      kStackBytes);
}

// All of its methods run on the main loop. It lives until the process ends.
class Supervisor {
 public:
  Supervisor(SystemEnvironment& environment, const ProcessDirectory& directory, const ClusterConfig& config,
             const ProcessConfig& member)
      : environment_(environment),
        directory_(directory),
        config_(config),
        member_(member),
        minor_version_(ReadEtcdMinorVersion(member)),
        data_directory_(CreateDataDirectory(directory, member)),
        data_lock_(data_directory_, kExitTimeout),
        boot_directory_(directory.CreateBootDirectory()),
        log_(data_directory_),
        // The members in this site may have lost their data too, so another site is asked first.
        client_(environment, config,
                config.ListSites().front() == member.site ? config.ListSites().back() : config.ListSites().front()),
        own_etcd_(environment, {.endpoints = {{member.GetAddress(), member.site}}}),
        survey_(environment.GetNetwork(), config),
        client_port_(environment.GetNetwork(), GetSocketDirectory() / kEtcdSocketName,
                     std::bind_front(&Supervisor::HandleStateRequest, this)) {}

  [[noreturn]] void Run() {
    LoadState();
    StartAccessControl(environment_, directory_, config_, own_etcd_, kRevocationPeriod);
    ThrowIfError(client_port_.Listen(member_.GetAddress()), "serve etcd's clients");
    ThrowIfError(client_port_.ListenForMetrics(member_.GetMetricsAddress(), environment_.GetMetrics()),
                 "serve the metrics");
    SpawnOrExit(environment_, member_, [this] { PollEtcdStatus(); });
    SpawnOrExit(environment_, member_, [this] { DetectMtuFaults(); });
    SpawnOrExit(environment_, member_, [this] { RegisterAddresses(); });
    SpawnOrExit(environment_, member_, [this] { FollowGeneration(); });
    for (Backoff backoff(environment_, {.initial_delay = 200ms, .max_delay = 3s});; backoff.SleepBeforeRetry()) {
      HandleExit(RunEtcd(WaitForLaunch()));
      is_superseded_ = false;
      state_.set_phase(State::LOST);
      state_.clear_has_leader();
      state_.clear_waiting_run_ids();
      state_.clear_checks_peer_kind();
      if (boot_directory_) fs::remove(GetMarkerFile());
    }
  }

  // Suspends until the process ends, if etcd is running.
  void Stop() {
    is_stopping_ = true;
    if (etcd_pid_ != 0 && kill(etcd_pid_, SIGTERM) == 0) Sleep(kShutdownTimeout);
  }

 private:
  [[nodiscard]] Path GetSocketDirectory() const { return boot_directory_.value_or(data_directory_); }
  [[nodiscard]] Path GetMarkerFile() const { return *boot_directory_ / "etcd_marker"; }
  // It is retired with the log that it describes.
  [[nodiscard]] Path GetGenerationFile() const { return data_directory_ / "member" / "hexad_generation"; }
  [[nodiscard]] bool MayFound() const { return fs::exists(directory_.GetBootstrapFile()); }

  // Returns only if a new identity may help.
  void HandleExit(int wait_status) const {
    if (is_stopping_ || (WIFSIGNALED(wait_status) && WTERMSIG(wait_status) == SIGTERM)) EndProcess(EXIT_SUCCESS);
    if (is_superseded_) return LogSupersession();
    if (join_attempt_count_ >= kMaxJoinAttemptCount) {
      throw CommandError("etcd {}, in each of {} attempts to join", DescribeWaitStatus(wait_status),
                         join_attempt_count_);
    }
    if (join_attempt_count_ > 0) {
      return spdlog::warn("etcd {} before {} had joined; trying again", DescribeWaitStatus(wait_status), member_.name);
    }
    // A lost member lowers the number of logs that the start rule requires, so a failure alone must not count as a
    // loss.
    if (wait_status != 0 && log_.HasState()) {
      if (const absl::Status status = CheckEtcdData(data_directory_, minor_version_); !status.ok()) {
        return spdlog::error("etcd {}, and {}, so {} counts as lost", DescribeWaitStatus(wait_status),
                             GetMessage(status), member_.name);
      }
    }
    if (wait_status != 0) throw CommandError("etcd {}", DescribeWaitStatus(wait_status));
    // etcd exits with status 0 by itself only if its identity has been removed. A verified member's was removed by
    // `hexad member replace`. An admitted one may have an old disk, with an earlier identity.
    spdlog::warn("the identity of {} has been removed from etcd", member_.name);
    if (state_.phase() == State::VERIFIED) EndProcess(EXIT_SUCCESS);
  }

  void LogSupersession() const {
    spdlog::warn("etcd has been rebuilt without {}, whose log is of the former etcd and counts as lost", member_.name);
  }

  void LoadState() {
    state_.set_name(member_.name);
    state_.set_run_id(environment_.DrawRandom());
    state_.set_is_announcing_address(true);
    if (uint32_t generation = 0; absl::SimpleAtoi(TryReadFile(GetGenerationFile()).value_or(""), &generation)) {
      state_.set_generation(generation);
    }
    absl::Status status = ReadLog();
    if (status.ok() && log_.HasState()) status = log_.CheckUnreadTail();
    if (!status.ok()) {
      spdlog::error("{}, so {} counts as lost", GetMessage(status), member_.name);
      RemoveFileDurably(directory_.GetBootstrapFile());
    } else if (log_.HasState()) {
      const bool has_marker = boot_directory_ && log_.ReachesMarker(TryReadFile(GetMarkerFile()).value_or(""));
      state_.set_phase(has_marker ? State::VERIFIED : State::WAITING);
    }
    if (state_.phase() != State::VERIFIED && boot_directory_) fs::remove(GetMarkerFile());
  }

  absl::Status ReadLog() {
    const absl::Status status = log_.ReadNewRecords();
    state_.set_cluster_id(log_.GetClusterId());
    state_.set_term(log_.GetTerm());
    state_.set_last_entry_term(log_.GetLastEntry().first);
    state_.set_last_entry_index(log_.GetLastEntry().second);
    // Until now a failed start could be repeated.
    if (log_.HasState() && MayFound()) RemoveFileDurably(directory_.GetBootstrapFile());
    return status;
  }

  State HandleStateRequest(const State& request) {
    for (const std::string& name : request.declared_lost()) {
      const ProcessConfig* lost_member = config_.FindProcess(name);
      if (state_.phase() == State::VERIFIED || lost_member == nullptr || lost_member->kind != ProcessKind::kEtcd ||
          std::ranges::count(state_.declared_lost(), name) > 0) {
        continue;
      }
      spdlog::warn("an operator has declared {} lost", name);
      state_.add_declared_lost(name);
    }
    if (!request.founding_token().empty() && state_.phase() == State::LOST && !log_.HasState()) {
      spdlog::warn("an operator has asked {} to found a new etcd", member_.name);
      const absl::Status status =
          ReplaceFileDurably(directory_.GetBootstrapFile(), request.founding_token(), kPublicFileMode);
      if (!status.ok()) spdlog::error("cannot found etcd: {}", GetMessage(status));
    }
    State reply = GetState();
    reply.set_padding(request.padding());
    return reply;
  }

  const State& GetState() {
    // The certificate is reloaded when its file changes.
    state_.set_has_certificate_without_kind(!environment_.GetNetwork().GetAuthenticator()->GetOwnHolder().kind);
    return state_;
  }

  // Includes this member's own state.
  std::vector<State> SurveyMembers(Duration timeout) {
    std::vector<State> states = survey_.FetchStates(timeout);
    // A declaration ends with the wait, so that it cannot shorten a later one.
    if (std::ranges::any_of(states, &State::has_leader)) state_.clear_declared_lost();
    const EtcdTopology topology = GetEtcdTopology(config_);
    if (state_.phase() != State::LOST && IsSuperseded(topology, states, state_)) {
      LogSupersession();
      state_.set_phase(State::LOST);
      if (boot_directory_) fs::remove(GetMarkerFile());
    }
    states.push_back(GetState());
    return SelectComparableStates(topology, states, state_);
  }

  EtcdLaunch WaitForLaunch() {
    std::optional<EtcdLaunch> launch;
    std::vector<State> states;
    if (state_.phase() == State::VERIFIED) {
      states = SurveyMembers(kCertificateSurveyTimeout);
      if (state_.phase() == State::VERIFIED) launch = {.initial_cluster = ListConfiguredEtcdPeers(config_)};
    }
    while (!launch) {
      states = SurveyMembers(kSurveyTimeout);
      launch = MayFound() ? TryFounding(states) : TryStarting(states);
      if (!launch) Sleep(kSurveyPeriod);
    }
    if (const auto old = std::ranges::find_if(states, &State::has_certificate_without_kind); old != states.end()) {
      spdlog::warn(
          "etcd's peer port accepts any certificate of the cluster, because that of {} names no kind. Run "
          "`hexad init`, copy each credentials.pem, and restart the members",
          old->name());
      launch->checks_peer_kind = false;
    }
    state_.set_checks_peer_kind(launch->checks_peer_kind);
    return *std::move(launch);
  }

  // A bootstrap file that was deployed again, or restored from a snapshot, must not revive an identity.
  std::optional<EtcdLaunch> TryFounding(MemberStates states) {
    if (std::ranges::any_of(states, [](const State& state) { return state.last_entry_term() > kFoundingTerm; })) {
      const auto peers = client_.GetEtcd().ListMembers(GetTime() + kMemberRequestTimeout);
      if (!peers.ok()) return LogWait("the other members have data, and no majority");
      const auto own_entry = std::ranges::find(*peers, member_.name, &metadata::EtcdMember::name);
      // The founders of a rebuilt etcd may have had another token than this member's bootstrap file.
      const absl::StatusOr<bool> is_rebuilt =
          metadata::HasRebuildBegun(client_.GetEtcd(), GetTime() + kMemberRequestTimeout);
      if (!is_rebuilt.ok()) return LogWait(GetMessage(is_rebuilt.status()));
      if (own_entry == peers->end() || !own_entry->client_urls.empty() || *is_rebuilt) {
        RemoveFileDurably(directory_.GetBootstrapFile());
        return std::nullopt;
      }
    }
    // A minority may have lost its data, so only a majority without any shows that the cluster is new.
    if (states.size() < GetEtcdTopology(config_).GetMajority()) {
      return LogWait(GetTime() < start_time_ + kSurveyTimeout ? "" : "founding etcd takes a majority of its members");
    }
    // A founding etcd queries its peers in turn, and waits a second for each that is doing the same. So one goes first.
    first_founding_time_ = std::min(first_founding_time_, GetTime());
    if (std::ranges::min_element(states, {}, &State::name)->name() != member_.name &&
        std::ranges::all_of(states, [](const State& state) { return state.term() == 0; }) &&
        GetTime() < first_founding_time_ + kFirstFounderTimeout) {
      return std::nullopt;
    }
    // An earlier attempt may have left a log without entries, which etcd would take for a member's.
    RetireLog();
    state_.set_phase(State::VERIFIED);
    return EtcdLaunch{.initial_cluster = ListConfiguredEtcdPeers(config_), .is_new_cluster = true};
  }

  std::optional<EtcdLaunch> TryStarting(MemberStates states) {
    const EtcdTopology topology = GetEtcdTopology(config_);
    if (topology.member_count == 1 && state_.phase() == State::LOST) {
      throw CommandError("{} has no usable data, and there is no other etcd member to rejoin", member_.name);
    }
    const StartDecision decision = DecideStart(topology, states, state_);
    if (decision.action == Action::kWait) {
      return LogWait(GetTime() < start_time_ + kSurveyTimeout ? "" : DescribeMemberWait(config_, states));
    }
    if (decision.action == Action::kAdmit) return TryAdmission(states, decision.term);
    if (decision.action == Action::kAwaitResume) {
      first_resume_wait_time_ = std::min(first_resume_wait_time_, GetTime());
      if (GetTime() < first_resume_wait_time_ + kResumeTimeout) return std::nullopt;
    }

    if (state_.has_certificate_without_kind() && std::ranges::any_of(states, &State::checks_peer_kind)) {
      return LogWait(
          "the running members refuse its certificate, which is from release 0.1.0. Run `hexad init`, and copy its "
          "credentials.pem");
    }
    const auto peers = client_.GetEtcd().ListMembers(GetTime() + kMemberRequestTimeout);
    if (!peers.ok()) return LogWait(GetMessage(peers.status()));
    const bool has_identity = std::ranges::count(*peers, log_.GetMemberId(), &metadata::EtcdMember::id) > 0;
    if (decision.action == Action::kResume && has_identity) {
      spdlog::info("{} resumes, now that the members with the newest logs have a leader", member_.name);
      return KeepIdentity(State::VERIFIED, decision.term);
    }
    return TryRejoining();
  }

  std::optional<EtcdLaunch> TryAdmission(MemberStates states, uint64_t term) {
    const EtcdTopology topology = GetEtcdTopology(config_);
    const SurveyCounts counts = CountSurvey(topology, states);
    first_admission_time_ = std::min(first_admission_time_, GetTime());
    if (counts.log_count + counts.lost_count < topology.member_count &&
        GetTime() < first_admission_time_ + kLastMemberTimeout) {
      return std::nullopt;
    }
    spdlog::info("{} starts in term {}, with one of the newest of {} logs", member_.name, term, counts.log_count);
    state_.set_admission_term(term);
    for (const State& state : states) {
      if (state.phase() == State::WAITING) state_.add_waiting_run_ids(state.run_id());
    }
    return KeepIdentity(State::ADMITTED, term);
  }

  EtcdLaunch KeepIdentity(State::Phase phase, uint64_t term) {
    log_.RaiseTerm(term);
    state_.set_term(log_.GetTerm());
    state_.set_phase(phase);
    return {.initial_cluster = ListConfiguredEtcdPeers(config_)};
  }

  std::optional<EtcdLaunch> TryRejoining() {
    LogWait("it rejoins etcd with a new identity");
    const auto identity =
        ReplaceEtcdIdentity(client_.GetEtcd(), config_, member_, log_.GetMemberId(), [this] { RetireLog(); });
    if (!identity.ok()) return LogWait("cannot rejoin etcd yet: " + std::string(GetMessage(identity.status())));
    // Without a log, etcd would take its identity from the first peer that answers, however far that one is behind,
    // and would resolve the host name of every member. With one, it needs only the leader's messages.
    CreateEmptyRaftLog(data_directory_, identity->cluster_id, identity->id);
    state_.set_phase(State::VERIFIED);
    ++join_attempt_count_;
    return EtcdLaunch{.initial_cluster = ListConfiguredEtcdPeers(config_)};
  }

  // The files stay until the next time, in case the fault model was exceeded.
  void RetireLog() {
    if (const Path member_directory = data_directory_ / "member"; fs::exists(member_directory)) {
      const Path destination = data_directory_ / (join_attempt_count_ > 0 ? "member.unjoined" : "member.retired");
      fs::remove_all(destination);
      fs::rename(member_directory, destination);
      ThrowIfError(SyncDirectoryAt(data_directory_), "retire etcd's log");
    }
    log_ = RaftLog(data_directory_);
    state_.clear_cluster_id();
    state_.clear_generation();
    state_.set_phase(State::LOST);
  }

  std::nullopt_t LogWait(std::string_view reason) {
    if (!reason.empty() && std::exchange(logged_reason_, std::string(reason)) != reason) {
      spdlog::warn("{} does not vote yet: {}", member_.name, reason);
    }
    return std::nullopt;
  }

  // Returns etcd's wait status.
  int RunEtcd(const EtcdLaunch& launch) {
    if (state_.phase() == State::VERIFIED) state_.clear_declared_lost();
    while (true) {
      if (const std::optional<int> wait_status = RunEtcdOnce(launch)) return *wait_status;
      if (mtu_fault_detector_.MustStopEtcd()) WaitUntilMtuFaultEnds();
    }
  }

  // The next start skips the start rule, so it requires what a marker would: the same log files, no shorter than now.
  void WaitUntilMtuFaultEnds() {
    const std::string marker = log_.FormatMarker();
    while (mtu_fault_detector_.MustStopEtcd()) Sleep(kLogPollPeriod);
    if (RaftLog log(data_directory_); !log.ReadNewRecords().ok() || !log.ReachesMarker(marker)) {
      throw CommandError("etcd's log in {} was changed while etcd was stopped", data_directory_.string());
    }
    spdlog::info("starting etcd again");
  }

  // etcd's gateway opens the socket by its name once etcd has a majority. If its directory is removed before that, this
  // kills etcd and returns nothing. To Raft the next start is one after a crash, so the phase stays.
  // It does the same for an MTU fault.
  std::optional<int> RunEtcdOnce(const EtcdLaunch& launch) {
    RestoreBootDirectory();
    const FileDescriptor working_directory(open(GetSocketDirectory().c_str(), O_PATH | O_CLOEXEC));
    fs::remove(GetSocketDirectory() / kEtcdSocketName);
    // The environment is minimal because etcd refuses to start if an ETCD_ variable repeats a flag.
    etcd_pid_ = SpawnChild(CreateEtcdCommandLine(directory_, member_, minor_version_, launch),
                           {fmt::format("GOMAXPROCS={}", member_.etcd.thread_count)}, GetSocketDirectory(),
                           data_lock_.GetDescriptor());
    int wait_status = 0;
    bool is_restarting = false;
    for (bool has_exited = false; !has_exited;) {
      Sleep(kLogPollPeriod);
      if (!is_restarting && !client_port_.IsServing() && IsUnlinked(working_directory)) {
        spdlog::warn("restarting etcd, because {} has been removed", GetSocketDirectory().string());
        is_restarting = true;
        kill(etcd_pid_, SIGKILL);
      }
      if (!is_restarting && mtu_fault_detector_.MustStopEtcd()) {
        spdlog::warn(
            "stopping etcd, because a majority of the members answer small requests but none of {} bytes. Check the "
            "path MTU between the sites",
            kMtuProbeBytes);
        is_restarting = true;
        kill(etcd_pid_, SIGKILL);
      }
      if (is_superseded_) kill(etcd_pid_, SIGKILL);
      has_exited = waitpid(etcd_pid_, &wait_status, WNOHANG) == etcd_pid_;
      FollowLog();
    }
    etcd_pid_ = 0;
    client_port_.MarkStopped();
    return is_restarting && !is_stopping_ && !is_superseded_ ? std::nullopt : std::optional(wait_status);
  }

  // Advances the marker.
  void FollowLog() {
    // A record that etcd is still writing can look damaged.
    ReadLog().IgnoreError();
    if (!boot_directory_ || state_.phase() != State::VERIFIED || !log_.HasState()) return;
    if (std::string marker = log_.FormatMarker(); marker != saved_marker_) {
      SaveMarker(marker);
      saved_marker_ = std::move(marker);
    }
  }

  // The directory can vanish at any time: systemd-logind, for one, empties a user's part of /dev/shm at logout.
  void RestoreBootDirectory() const {
    if (boot_directory_ && !fs::exists(*boot_directory_)) {
      CreateBootDirectory(directory_.path, directory_.ReadClusterId()).IgnoreError();
    }
  }

  void SaveMarker(const std::string& marker) {
    RestoreBootDirectory();
    const absl::Status status = ReplaceFileDurably(GetMarkerFile(), marker, kPublicFileMode);
    if (status.ok()) {
      has_marker_error_ = false;
      return;
    }
    // A marker that no longer advances would verify a log that has been rolled back. If this throws, etcd stops.
    fs::remove(GetMarkerFile());
    if (!std::exchange(has_marker_error_, true))
      spdlog::warn("a restart will count as a reboot: {}", GetMessage(status));
  }

  // A member's addresses change only with its process.toml, so one success is enough.
  void RegisterAddresses() {
    bool has_moved = false;
    const auto register_addresses = [&](metadata::EtcdClient& etcd) -> absl::Status {
      HEXAD_ASSIGN_OR_RETURN(const MemberRecords records, LoadMemberRecords(etcd, GetTime() + kMemberRequestTimeout));
      has_moved |= records.contains(member_.name) && !HasRecordedAddress(records, member_);
      return RegisterEtcdAddresses(etcd, member_, log_.GetMemberId());
    };
    // The leader sends a snapshot only to the registered peer address, and until then this member's etcd serves
    // nothing. So a member with a known identity also asks the others.
    TimePoint fallback_time = GetTime() + kOwnRegistrationTimeout;
    while (state_.phase() != State::VERIFIED || !state_.has_leader() || !register_addresses(own_etcd_).ok()) {
      if (state_.phase() == State::VERIFIED && log_.HasState() && GetEtcdTopology(config_).member_count > 1 &&
          GetTime() >= fallback_time) {
        register_addresses(client_.GetEtcd()).IgnoreError();
        fallback_time = GetTime() + kOwnRegistrationTimeout;
      }
      Sleep(state_.has_leader() ? kStatusPeriod : kSurveyPeriod);
    }
    if (has_moved) Sleep(kAddressPropagationDelay);
    state_.set_is_announcing_address(false);
  }

  // Saves the generation of each cluster that this member runs in, once that has a volume.
  [[noreturn]] void FollowGeneration() {
    for (uint64_t saved_cluster_id = 0;; Sleep(kStatusPeriod)) {
      const uint64_t cluster_id = state_.cluster_id();
      if (!state_.has_leader() || cluster_id == 0 || cluster_id == saved_cluster_id) continue;
      const auto generation = metadata::ReadGeneration(own_etcd_, GetTime() + kSurveyTimeout);
      if (!generation.ok() || !*generation || cluster_id != state_.cluster_id()) continue;
      state_.set_generation(**generation);
      if (**generation == 0 ||
          ReplaceFileDurably(GetGenerationFile(), std::to_string(**generation), kPublicFileMode).ok()) {
        saved_cluster_id = cluster_id;
      }
    }
  }

  [[noreturn]] void PollEtcdStatus() {
    while (true) {
      const TimePoint old_commit_time = client_port_.GetLastCommitTime();
      const absl::StatusOr<bool> has_leader = client_port_.FetchHasLeader(GetTime() + kSurveyTimeout);
      // With the write in its raised term, a majority has stored all that was committed before.
      if (has_leader.ok() && state_.phase() == State::ADMITTED) {
        state_.set_phase(State::VERIFIED);
        state_.clear_declared_lost();
      }
      if (has_leader.ok()) {
        join_attempt_count_ = 0;
        FollowLog();
      }
      // A commit shows as well as a read that the leader still has a majority, and costs no further messages.
      const bool is_committing = state_.has_leader() && client_port_.GetLastCommitTime() > old_commit_time;
      state_.set_has_leader(has_leader.value_or(false) &&
                            (is_committing || client_port_.ConfirmLeader(GetTime() + kSurveyTimeout).ok()));
      Sleep(state_.has_leader() ? kStatusPeriod : kSurveyPeriod);
    }
  }

  [[noreturn]] void DetectMtuFaults() {
    // Separate connections, because a dropped packet stalls all that follows it.
    MemberSurvey small_survey(environment_.GetNetwork(), config_);
    MemberSurvey large_survey(environment_.GetNetwork(), config_);
    const auto is_stalled = [this] {
      return state_.phase() == State::VERIFIED && log_.HasState() && join_attempt_count_ == 0 &&
             client_port_.GetLastCommitTime() < GetTime() - kMtuSurveyPeriod;
    };
    for (TimePoint next_survey_time = GetTime() + kMtuSurveyPeriod;;) {
      SleepUntil(next_survey_time);
      next_survey_time = GetTime() + kMtuSurveyPeriod;
      const bool was_stalled = is_stalled();
      std::vector<State> small_replies;
      std::vector<State> large_replies;
      // The small requests are always sent, to keep their connections open: the fault may drop a TLS handshake too.
      RunConcurrently(was_stalled ? 2 : 1, 2, [&](size_t index) {
        if (index == 0) {
          small_replies = small_survey.FetchStates(kSmallRequestTimeout);
        } else {
          large_replies = large_survey.FetchStates(kMtuSurveyPeriod, /*lost_names=*/{}, kMtuProbeBytes);
        }
      });
      // The survey also finds a rebuild that has happened while this member was cut off.
      if (etcd_pid_ != 0 && IsSuperseded(GetEtcdTopology(config_), small_replies, state_)) is_superseded_ = true;
      if (was_stalled && is_stalled()) {
        mtu_fault_detector_.RecordSurvey(small_replies, large_replies);
      } else {
        mtu_fault_detector_.ClearSurveys();
      }
      state_.set_suspects_mtu_fault(mtu_fault_detector_.SuspectsFault());
    }
  }

  SystemEnvironment& environment_;
  const ProcessDirectory& directory_;
  const ClusterConfig& config_;
  const ProcessConfig& member_;
  const int minor_version_;
  const Path data_directory_;
  // etcd inherits it, so it is free only once both processes have ended.
  const DirectoryLock data_lock_;
  const std::optional<Path> boot_directory_;

  RaftLog log_;
  // Reaches only the other members.
  ClusterClient client_;
  metadata::EtcdClient own_etcd_;
  MemberSurvey survey_;
  EtcdClientPort client_port_;
  MtuFaultDetector mtu_fault_detector_{GetEtcdTopology(config_)};

  State state_;
  const TimePoint start_time_ = GetTime();
  TimePoint first_admission_time_ = kNoDeadline;
  TimePoint first_resume_wait_time_ = kNoDeadline;
  TimePoint first_founding_time_ = kNoDeadline;
  std::string logged_reason_;
  std::string saved_marker_;
  bool has_marker_error_ = false;
  // Launches with a new identity since etcd last answered.
  int join_attempt_count_ = 0;
  // 0 unless etcd is running.
  pid_t etcd_pid_ = 0;
  bool is_stopping_ = false;
  // The running etcd is a former one, and must stop.
  bool is_superseded_ = false;
};

}  // namespace

bool HasEtcdData(const ProcessDirectory& directory, const ProcessConfig& member) {
  // etcd creates this directory atomically, and applies the same test.
  const Path wal_directory = directory.GetDataDirectory(member) / "member" / "wal";
  return fs::exists(wal_directory) && !fs::is_empty(wal_directory);
}

void WaitUntilEtcdHasExited(const ProcessDirectory& directory, const ProcessConfig& member) {
  if (const Path data_directory = directory.GetDataDirectory(member); fs::exists(data_directory)) {
    const DirectoryLock lock(data_directory, kExitTimeout);
  }
}

void RunEtcdMember(const ProcessDirectory& directory, const ClusterConfig& config, const ProcessConfig& member) {
  SystemEnvironment& environment = directory.CreateEnvironment({.max_spin_duration = 0s});
  Supervisor* supervisor = nullptr;
  environment.RunFiber([&] { supervisor = new Supervisor(environment, directory, config, member); });
  environment.RunUntilSignal([&] { SpawnOrExit(environment, member, [&] { supervisor->Run(); }); },
                             [&] { supervisor->Stop(); }, kShutdownTimeout);
  EndProcess(EXIT_SUCCESS);
}

}  // namespace hexad
