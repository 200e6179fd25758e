#include "daemon/admin/cluster_client.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <tuple>

#include "absl/strings/match.h"
#include "daemon/crash_counter.h"
#include "daemon/etcd/member_records.h"
#include "daemon/etcd/member_survey.h"
#include "protocol/storage.pb.h"
#include "rpc/rpc_format.h"
#include "runtime/fiber.h"
#include "runtime/host/command_error.h"
#include "runtime/host/progress.h"
#include "runtime/http.h"
#include "runtime/synchronization.h"
#include "runtime/system/openssl_support.h"

namespace hexad {
namespace {

// A paused or unreachable process delays a status query by this much.
constexpr Duration kStatusTimeout = 2s;
// After the active controller has replied.
constexpr Duration kStandbyTimeout = 100ms;

bool IsAuthoritative(const pb::ClusterStatus& status) {
  return status.etcd_error().empty() && status.controller() == status.active_controller();
}

auto RankStatus(const pb::ClusterStatus& status) {
  const auto live_node_count = std::ranges::count(status.nodes(), "up", &pb::ClusterStatus::Node::state);
  return std::tuple(!status.is_stale(), status.etcd_error().empty(), IsAuthoritative(status), live_node_count);
}

struct ProcessErrors {
  std::vector<std::string> names;
  absl::Status first_error;
};

ProcessErrors CollectProcessErrors(const ClusterConfig& config,
                                   const std::map<std::string, absl::Status>& errors_by_address) {
  ProcessErrors errors;
  for (const ProcessConfig& process : config.processes) {
    const auto entry = errors_by_address.find(process.GetAddress());
    if (entry == errors_by_address.end()) continue;
    errors.names.push_back(process.name);
    errors.first_error.Update(entry->second);
  }
  return errors;
}

}  // namespace

ClusterClient::ClusterClient(SystemEnvironment& environment, ClusterConfig config, const std::string& site)
    : environment_(environment),
      config_(std::move(config)),
      etcd_(environment, {.endpoints = ListEtcdEndpoints(config_, {}), .site = site}),
      store_(etcd_) {}

RpcClient& ClusterClient::GetRpcClient(const ProcessConfig& process) {
  std::unique_ptr<RpcClient>& client = rpc_clients_[process.name];
  if (!client) {
    client = std::make_unique<RpcClient>(environment_.GetNetwork(), environment_.GetMainLoop(), process.GetAddress());
  }
  return *client;
}

pb::ServerStatus ClusterClient::FetchServerStatus(const ProcessConfig& server) {
  pb::ServerStatus down;
  down.set_name(server.name);
  down.set_site(server.site);
  down.set_role(pb::ServerStatus::DOWN);
  const auto status =
      GetRpcClient(server).Call<pb::ServerStatus>(pb::ServerStatusRequest(), GetTime() + kStatusTimeout);
  RecordRequestStatus(server.GetAddress(), status.status());
  return status.value_or(down);
}

std::vector<pb::ServerStatus> ClusterClient::FetchServerStatuses() {
  const ProcessList servers = config_.ListProcesses(ProcessKind::kServer);
  std::vector<pb::ServerStatus> statuses(servers.size());
  RunConcurrently(servers.size(), servers.size(),
                  [&](size_t index) { statuses[index] = FetchServerStatus(*servers[index]); });
  return statuses;
}

pb::ServerStatus ClusterClient::FetchWriterStatus() {
  std::vector<pb::ServerStatus> statuses;
  WaitForPrecondition([&]() -> std::string {
    statuses = FetchServerStatuses();
    if (FindWriter(statuses) != nullptr) return "";
    if (const std::string denial = DescribeAccessDenial(); !denial.empty()) throw CommandError("{}", denial);
    if (const std::string errors = DescribeVersionErrors(); !errors.empty()) throw CommandError("{}", errors);
    const std::string errors = DescribeCertificateErrors();
    return errors.empty() ? "no server is the writer; see `hexad status`" : "cannot find the writer: " + errors;
  });
  return *FindWriter(statuses);
}

std::optional<pb::ClusterStatus> ClusterClient::FetchControllerStatus(bool include_segments,
                                                                      std::vector<std::string>* names_without_backup) {
  // Shared, because calls to silent controllers outlive this function.
  struct Replies {
    std::optional<pb::ClusterStatus> best;
    pb::ClusterStatus::Backup newest_backup;
    std::vector<std::string> names_without_backup;
    // A standby can be the only controller that knows of them.
    std::string lost_commits;
    size_t count = 0;
    Event arrival;
  };
  const auto replies = std::make_shared<Replies>();
  pb::ClusterStatusRequest request;
  request.set_omit_segments(!include_segments);
  const ProcessList controllers = config_.ListProcesses(ProcessKind::kController);
  for (const ProcessConfig* controller : controllers) {
    Spawn([this, controller, &client = GetRpcClient(*controller), request, replies] {
      absl::StatusOr<pb::ClusterStatus> status = client.Call<pb::ClusterStatus>(request, GetTime() + kStatusTimeout);
      RecordRequestStatus(controller->GetAddress(), status.status());
      if (status.ok() && !status->backup().is_enabled()) {
        replies->names_without_backup.push_back(controller->name);
      } else if (status.ok() && status->backup().latest_time() >= replies->newest_backup.latest_time()) {
        replies->newest_backup = status->backup();
      }
      if (status.ok() && !status->lost_commits().empty()) replies->lost_commits = status->lost_commits();
      if (status.ok() && (!replies->best || RankStatus(*status) > RankStatus(*replies->best))) {
        replies->best = *std::move(status);
      }
      ++replies->count;
      replies->arrival.Notify();
    });
  }
  while (replies->count < controllers.size() && !(replies->best && IsAuthoritative(*replies->best))) {
    replies->arrival.Wait();
  }
  if (names_without_backup == nullptr || !replies->best) return replies->best;
  const bool lacks_backup = config_.backup && !replies->best->backup().is_enabled();
  const TimePoint deadline = lacks_backup ? kNoDeadline : GetTime() + kStandbyTimeout;
  while (replies->count < controllers.size() && replies->arrival.Wait(deadline)) {
  }
  if (replies->best->lost_commits().empty()) replies->best->set_lost_commits(replies->lost_commits);
  if (!config_.backup) return replies->best;
  if (lacks_backup) *replies->best->mutable_backup() = replies->newest_backup;
  *names_without_backup = replies->names_without_backup;
  std::ranges::sort(*names_without_backup);
  return replies->best;
}

std::vector<std::string> ClusterClient::ListUnhealthyControllers(std::vector<std::string>& crashing_names,
                                                                 std::string& lost_commits) {
  const ProcessList controllers = config_.ListProcesses(ProcessKind::kController);
  pb::ClusterStatusRequest request;
  request.set_omit_segments(true);
  std::vector<std::string> names;
  RunConcurrently(controllers.size(), controllers.size(), [&](size_t index) {
    const auto status = GetRpcClient(*controllers[index]).Call<pb::ClusterStatus>(request, GetTime() + kStatusTimeout);
    if (status.ok() && !status->lost_commits().empty()) lost_commits = status->lost_commits();
    if (!status.ok() || !status->etcd_error().empty() || status->active_controller().empty()) {
      names.push_back(controllers[index]->name);
    } else if (status->recent_crash_count() >= kCrashLoopCount) {
      crashing_names.push_back(controllers[index]->name);
    }
  });
  std::ranges::sort(names);
  return names;
}

bool ClusterClient::IsEtcdMemberHealthy(const std::string& address) {
  HttpClient client(environment_.GetNetwork(), address);
  const absl::StatusOr<HttpResponse> response =
      client.SendRequest({"POST", "/v3/maintenance/status", "application/json", "{}"}, GetTime() + kStatusTimeout);
  RecordRequestStatus(address, response.status());
  if (!response.ok()) return false;
  const auto body = nlohmann::json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  if (body.contains("code") && body["code"] == static_cast<int>(absl::StatusCode::kPermissionDenied)) {
    RecordRequestStatus(address, absl::PermissionDeniedError(body.value("message", "")));
  }
  // The gateway omits fields whose value is zero.
  return body.contains("leader");
}

std::vector<std::string> ClusterClient::ListUnhealthyEtcdMembers() {
  const ProcessList members = config_.ListProcesses(ProcessKind::kEtcd);
  std::vector<std::string> names;
  RunConcurrently(members.size(), members.size(), [&](size_t index) {
    if (!IsEtcdMemberHealthy(members[index]->GetAddress())) names.push_back(members[index]->name);
  });
  std::ranges::sort(names);
  return names;
}

std::vector<pb::EtcdMemberState> ClusterClient::FetchEtcdMemberStates(const std::vector<std::string>& lost_names) {
  return MemberSurvey(environment_.GetNetwork(), config_).FetchStates(kStatusTimeout, lost_names);
}

std::string ClusterClient::DescribeEtcdWait() {
  return DescribeMemberWait(config_, FetchEtcdMemberStates(), [this](const std::string& site) {
    ProcessList nodes = config_.ListProcesses(ProcessKind::kStorage);
    std::erase_if(nodes, [&site](const ProcessConfig* node) { return node->site != site; });
    return ListRunningStorageNodes(nodes).empty();
  });
}

std::vector<std::string> ClusterClient::ListRunningStorageNodes(const ProcessList& nodes) {
  std::vector<std::string> names;
  RunConcurrently(nodes.size(), nodes.size(), [&](size_t index) {
    const auto status =
        GetRpcClient(*nodes[index]).Call<pb::NodeStatus>(pb::NodeStatusRequest(), GetTime() + kStatusTimeout);
    // Another node may have taken the address. One of release 0.2.0 reports no name.
    if (status.ok() && (status->node_name().empty() || status->node_name() == nodes[index]->name)) {
      names.push_back(nodes[index]->name);
    }
  });
  std::ranges::sort(names);
  return names;
}

void ClusterClient::ProbeNodeCertificates(const ProcessList& nodes) {
  constexpr size_t kMaxConcurrentProbeCount = 64;
  const TimePoint deadline = GetTime() + kStatusTimeout;
  RunConcurrently(nodes.size(), kMaxConcurrentProbeCount, [&](size_t index) {
    const auto status = GetRpcClient(*nodes[index]).Call<pb::NodeStatus>(pb::NodeStatusRequest(), deadline);
    RecordRequestStatus(nodes[index]->GetAddress(), status.status());
  });
}

void ClusterClient::SetInitialCredentials(const Path& file, int64_t issue_unix_seconds) {
  credentials_file_ = file;
  initial_issue_unix_seconds_ = issue_unix_seconds;
}

void ClusterClient::RecordRequestStatus(const std::string& address, const absl::Status& status) {
  // A failed handshake has the status code of any other connection error. A local cluster's processes share the
  // command's files, so there it means that the process is down, and another cluster has taken its address.
  const bool is_verification_error = !config_.is_local && absl::StrContains(status.message(), "TLS failed") &&
                                     absl::StrContains(status.message(), "certificate");
  const bool is_current_denial =
      absl::IsPermissionDenied(status) && ReadIssueTime(credentials_file_) <= initial_issue_unix_seconds_;
  if (is_current_denial || is_verification_error) {
    certificate_errors_[address] = status;
  } else {
    certificate_errors_.erase(address);
  }
  if (IsVersionMismatch(status)) {
    version_errors_[address] = status;
  } else {
    version_errors_.erase(address);
  }
}

std::string ClusterClient::DescribeAccessDenial() const {
  for (const auto& [address, error] : certificate_errors_) {
    if (!absl::IsPermissionDenied(error)) continue;
    return fmt::format(
        "{} refuses admin/credentials.pem: {}. To replace only that file, delete it and run `hexad init`", address,
        GetMessage(error));
  }
  return "";
}

std::string ClusterClient::DescribeCertificateErrors() const {
  const auto [names, first_error] = CollectProcessErrors(config_, certificate_errors_);
  if (names.empty()) return "";
  return fmt::format(
      "certificate verification fails with {}: {}. Check the clocks, and copy each current credentials.pem to its "
      "host. `hexad certificates renew` issues new ones",
      fmt::join(names, ", "), GetMessage(first_error));
}

std::string ClusterClient::DescribeVersionErrors() const {
  const auto [names, first_error] = CollectProcessErrors(config_, version_errors_);
  if (names.empty()) return "";
  return fmt::format(
      "these processes run another release than this command: {}. {} replies {:?}. Use the `hexad` of that release, "
      "or follow the upgrade steps in CHANGELOG.md",
      fmt::join(names, ", "), names.front(), GetMessage(first_error));
}

int64_t ReadIssueTime(const Path& credentials_file) {
  const auto chain = ParseCertificates(TryReadFile(credentials_file).value_or(""));
  return chain.empty() ? 0 : ReadCertificateHolder(*chain.front()).issue_unix_seconds;
}

void WaitForPrecondition(const std::function<std::string()>& describe_problem) {
  const TimePoint deadline = GetTime() + kRequestTimeout;
  for (ProgressReporter progress;; Sleep(2 * kPollPeriod)) {
    const std::string problem = describe_problem();
    if (problem.empty()) return;
    if (GetTime() >= deadline) throw CommandError("{}", problem);
    progress.Report(problem);
  }
}

const pb::ServerStatus* FindWriter(const std::vector<pb::ServerStatus>& statuses) {
  uint32_t newest_epoch = 0;
  for (const pb::ServerStatus& status : statuses) newest_epoch = std::max(newest_epoch, status.epoch());
  const auto writer = std::ranges::find_if(statuses, [newest_epoch](const pb::ServerStatus& status) {
    return status.role() == pb::ServerStatus::WRITER && status.epoch() == newest_epoch;
  });
  return writer == statuses.end() ? nullptr : &*writer;
}

void RunClientAction(const ClusterDirectory& cluster, const ClientAction& action) {
  const Path credentials_file = cluster.GetAdminDirectory().GetCredentialsFile();
  // Read before the environment loads the file, which another command may replace in between.
  const int64_t issue_unix_seconds = ReadIssueTime(credentials_file);
  SystemEnvironment& environment = cluster.GetAdminDirectory().CreateEnvironment({.max_spin_duration = 0s});
  environment.RunFiber([&] {
    ClusterClient& client = *new ClusterClient(environment, cluster.GetConfig(), "");
    client.SetInitialCredentials(credentials_file, issue_unix_seconds);
    action(cluster, client);
  });
}

}  // namespace hexad
