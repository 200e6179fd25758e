#include "daemon/daemon.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <functional>
#include <memory>
#include <set>

#include "config/backup_files.h"
#include "controller/controller.h"
#include "daemon/access_control.h"
#include "daemon/admin/cluster_client.h"
#include "daemon/admin/switchover.h"
#include "daemon/backup_roles.h"
#include "daemon/crash_counter.h"
#include "daemon/etcd/member_records.h"
#include "daemon/etcd/supervisor.h"
#include "daemon/host_monitor.h"
#include "daemon/peer_monitor.h"
#include "metadata/rebuild/record_mirror.h"
#include "proxy/proxy.h"
#include "runtime/fiber.h"
#include "runtime/fiber_stack.h"
#include "runtime/host/command_error.h"
#include "runtime/host/machine.h"
#include "runtime/host/memory_holder.h"
#include "runtime/host/sockets.h"
#include "runtime/http.h"
#include "server/server.h"
#include "storage/storage_node.h"

namespace hexad {
namespace {

constexpr Duration kShutdownTimeout = 10s;
// A revocation must also reach the proxies, through a server, within 5 s.
constexpr Duration kRevocationPeriod = 4s;
// The commands send their own changes. This covers new nodes, new segments and interrupted commands.
constexpr Duration kMirrorPeriod = 1s;

// What every kind of Hexad process has.
class Daemon {
 public:
  Daemon(const ProcessDirectory& directory, const ClusterConfig& config, const ProcessConfig& process)
      : process_(process), environment_(CreateEnvironment(directory, process)) {
    // A proxy has no access to etcd. The servers tell it the revocations.
    if (process.kind == ProcessKind::kProxy) return;
    environment_.RunFiber([&] {
      client_ = std::make_unique<ClusterClient>(environment_, config, process.site);
      if (process.kind == ProcessKind::kStorage) {
        // The node's start looks for a member, and listens only after several more requests. With three searches each,
        // hundreds of nodes keep the members too busy with handshakes to reach each other.
        Spawn([this, directory] {
          client_->GetEtcd().WaitForFirstReply(kNoDeadline);
          StartAccessControl(environment_, directory, client_->GetConfig(), client_->GetEtcd(), kRevocationPeriod);
        });
      } else {
        StartAccessControl(environment_, directory, config, client_->GetEtcd(), kRevocationPeriod);
      }
      Spawn([this, file = directory.GetConfigFile()] {
        FollowMemberRecords(client_->GetEtcd(), client_->GetConfig(), file);
      });
    });
  }

  SystemEnvironment& GetEnvironment() { return environment_; }
  // Not for a proxy.
  ClusterClient& GetClient() { return *client_; }

  // Constructs a component in a fiber on the main loop.
  template <typename Component, typename Options>
  Component& CreateComponent(Options options) {
    Component* component = nullptr;
    environment_.RunFiber([&] { component = new Component(environment_, client_->GetStore(), std::move(options)); });
    return *component;
  }

  // Runs `start`, serves metrics, and runs `shutdown` on SIGTERM or SIGINT.
  [[noreturn]] void Run(absl::AnyInvocable<absl::Status()> start, Task shutdown) {
    const auto start_or_exit = [&] {
      absl::Status status = StartMetricsServer();
      if (status.ok()) status = start();
      if (!status.ok()) environment_.ExitProcess(fmt::format("cannot start {}: {}", process_.name, GetMessage(status)));
    };
    spdlog::info("starting {} in site {} on {} (hexad {})", process_.name, process_.site,
                 FormatAddress(process_.host, process_.port != 0 ? process_.port : process_.service_port),
                 HEXAD_VERSION);
    environment_.RunUntilSignal(start_or_exit, std::move(shutdown), kShutdownTimeout);
    spdlog::info("{} has stopped", process_.name);
    EndProcess(EXIT_SUCCESS);
  }

 private:
  static SystemEnvironment& CreateEnvironment(const ProcessDirectory& directory, const ProcessConfig& process) {
    SystemOptions options = process.system;
    // For the witness record and the archiver's spool.
    if (process.kind == ProcessKind::kController) options.data_directory = directory.GetDataDirectory(process);
    if (process.kind == ProcessKind::kStorage) {
      options.data_directory = directory.GetDataDirectory(process);
      options.boot_directory = directory.CreateBootDirectory().value_or("");
    }
    return directory.CreateEnvironment(options);
  }

  absl::Status StartMetricsServer() {
    MetricRegistry& metrics = environment_.GetMetrics();
    metrics.AddCollector([this](MetricSink& sink) {
      sink.AddGauge("hexad_process_info", "Identifies the process; always 1.", 1,
                    {{"name", process_.name}, {"site", process_.site}, {"version", HEXAD_VERSION}});
      const ProcessUsage usage = MeasureProcessUsage();
      sink.AddCounter("process_cpu_seconds_total", "User and system CPU time.", usage.cpu_seconds);
      sink.AddGauge("process_resident_memory_bytes", "Resident memory.", static_cast<double>(usage.resident_bytes));
    });
    HEXAD_ASSIGN_OR_RETURN(auto listener,
                           environment_.GetNetwork().Listen(process_.GetMetricsAddress(), Security::kNone));
    StartHttpServer(std::move(listener), [&metrics](const HttpRequest& request) -> HttpResponse {
      if (request.target.substr(0, request.target.find('?')) != "/metrics") {
        return {.status_code = 404, .body = "This port serves only /metrics.\n"};
      }
      return {.content_type = "text/plain; version=0.0.4; charset=utf-8", .body = metrics.RenderMetrics()};
    });
    return absl::OkStatus();
  }

  const ProcessConfig& process_;
  SystemEnvironment& environment_;
  std::unique_ptr<ClusterClient> client_;
};

[[noreturn]] void RunStorageNode(Daemon& daemon, const ProcessDirectory& directory, const ProcessConfig& process) {
  storage::StorageOptions options = process.storage;
  options.host = process.host;
  auto& node = daemon.CreateComponent<storage::StorageNode>(std::move(options));
  node.SetMemoryCheck(IsMemoryLow);
  AddNodeBackupRole(daemon.GetEnvironment(), daemon.GetClient().GetConfig(), directory, node);
  const std::optional<pb::RestoreSpec> restore = ReadRestoreSpec(directory);
  const auto start = [&] {
    if (restore) {
      HEXAD_RETURN_IF_ERROR(
          backup::CheckRestoreIdentity(daemon.GetClient().GetStore(), *restore, /*should_claim=*/false));
    }
    HEXAD_RETURN_IF_ERROR(node.Start());
    StartHostMonitor(daemon.GetEnvironment(), daemon.GetClient().GetStore(), directory, process);
    return absl::OkStatus();
  };
  daemon.Run(start, [&node] { node.Shutdown(); });
}

// Every controller tries at every start. The creation is conditional, so it reverts no password change or removal.
void CreateInitialUser(metadata::ClusterStore& store, const std::string& scram_verifier) {
  while (!store.CreateInitialUser(scram_verifier, GetTime() + kRequestTimeout).ok()) Sleep(kPollPeriod);
}

[[noreturn]] void RunController(Daemon& daemon, const ProcessDirectory& directory, const ProcessConfig& process) {
  const ClusterConfig& config = daemon.GetClient().GetConfig();
  controller::ControllerOptions options = process.controller;
  options.http_password = ReadFirstLine(directory.GetStatusPasswordFile());
  options.pages_per_segment = config.segment_bytes / kPageBytes;
  options.initial_segment_count = config.initial_segment_count;
  for (const ProcessConfig* node : config.ListProcesses(ProcessKind::kStorage))
    options.storage_nodes.push_back(node->name);
  for (const ProcessConfig* server : config.ListProcesses(ProcessKind::kServer)) {
    options.servers.push_back({server->name, server->site, server->GetAddress()});
  }
  const std::string scram_verifier = ReadFirstLine(directory.GetInitialVerifierFile());

  ControllerBackupRole backup_role(daemon.GetEnvironment(), daemon.GetClient().GetStore(), config, directory, options);
  auto& controller = daemon.CreateComponent<controller::Controller>(std::move(options));
  controller.SetStatusExtension([&backup_role](pb::ClusterStatus& status) { backup_role.FillStatus(status); });
  const CrashCounter crash_counter(directory);
  const uint32_t crash_count = crash_counter.ReadCount();
  controller.SetRecentCrashCount(crash_count);
  const auto start = [&] {
    HEXAD_RETURN_IF_ERROR(controller.Start());
    backup_role.Start();
    // This run counts as a crash unless it ends with a shutdown.
    crash_counter.WriteCount(crash_count + 1);
    Spawn([&controller, &crash_counter] {
      Sleep(kStableRunDuration);
      crash_counter.WriteCount(1);
      controller.SetRecentCrashCount(0);
    });
    StartHostMonitor(daemon.GetEnvironment(), daemon.GetClient().GetStore(), directory, process);
    Spawn([&] {
      MonitorPeers(daemon.GetEnvironment().GetNetwork(), daemon.GetClient(),
                   std::bind_front(&controller::Controller::SetUnhealthyPeers, &controller));
    });
    CreateInitialUser(daemon.GetClient().GetStore(), scram_verifier);
    return absl::OkStatus();
  };
  daemon.Run(start, [&] {
    crash_counter.WriteCount(0);
    backup_role.Shutdown();
  });
}

// Without a switchover, the commits in progress would have an unknown outcome.
void HandOverWriterRole(ClusterClient& client, const ProcessConfig& process) {
  const pb::ServerStatus status = client.FetchServerStatus(process);
  if (status.role() != pb::ServerStatus::WRITER) return;
  const std::optional<std::string> successor = ChooseSuccessor(client, status);
  if (!successor) return;
  spdlog::info("handing the writer role to {} before stopping", *successor);
  try {
    SwitchWriter(client, status, client.GetConfig().GetProcess(ProcessKind::kServer, *successor),
                 GetTime() + kShutdownTimeout / 2);
  } catch (const CommandError& error) {
    spdlog::warn("stopping without a switchover: {}", error.what());
  }
}

// What remains after three descriptors for each loop and for each storage node, and a reserve for etcd, the servers,
// metrics and nodes that join later.
size_t CountClientDescriptors(size_t loop_count, size_t node_count) {
  constexpr size_t kMinReserve = 256;
  constexpr size_t kMaxReserve = 2048;
  const size_t limit = GetDescriptorLimit();
  return limit - std::min(limit, 3 * (loop_count + node_count) + std::clamp(limit / 8, kMinReserve, kMaxReserve));
}

std::vector<std::string> ListServerAddresses(const ClusterConfig& config) {
  std::vector<std::string> addresses;
  for (const ProcessConfig* server : config.ListProcesses(ProcessKind::kServer))
    addresses.push_back(server->GetAddress());
  return addresses;
}

[[noreturn]] void RunProxy(Daemon& daemon, const ClusterConfig& config, const ProcessConfig& process) {
  proxy::ProxyOptions options = process.proxy;
  options.server_addresses = ListServerAddresses(config);
  options.client_descriptor_count = CountClientDescriptors(options.thread_count, 0);
  options.max_stack_count = GetStackCapacity();
  proxy::Proxy* proxy = nullptr;
  daemon.GetEnvironment().RunFiber([&] { proxy = new proxy::Proxy(daemon.GetEnvironment(), std::move(options)); });
  daemon.Run([proxy] { return proxy->Start(); }, [] {});
}

[[noreturn]] void RunServer(Daemon& daemon, const ProcessDirectory& directory, const ProcessConfig& process) {
  server::ServerOptions options = process.server;
  options.volume.is_preferred_writer =
      daemon.GetClient().GetConfig().ListProcesses(ProcessKind::kServer).front()->name == process.name;
  options.frontend.server_addresses = ListServerAddresses(daemon.GetClient().GetConfig());
  options.volume.server_addresses = options.frontend.server_addresses;
  for (const ProcessConfig* controller : daemon.GetClient().GetConfig().ListProcesses(ProcessKind::kController)) {
    options.volume.controllers.push_back({controller->site, controller->GetAddress()});
  }
  const size_t loop_count =
      options.frontend.session_thread_count + options.volume.network_thread_count + options.volume.read_thread_count;
  options.frontend.client_descriptor_count =
      CountClientDescriptors(loop_count, daemon.GetClient().GetConfig().ListProcesses(ProcessKind::kStorage).size());
  options.frontend.max_stack_count = GetStackCapacity();
  auto& server = daemon.CreateComponent<server::Server>(std::move(options));
  const auto start = [&] {
    HEXAD_RETURN_IF_ERROR(server.Start());
    Spawn([&daemon] {
      metadata::MirrorRecordsForever(daemon.GetEnvironment().GetNetwork(), daemon.GetClient().GetEtcd(), kMirrorPeriod);
    });
    StartHostMonitor(daemon.GetEnvironment(), daemon.GetClient().GetStore(), directory, process);
    return absl::OkStatus();
  };
  daemon.Run(start, [&] { HandOverWriterRole(daemon.GetClient(), process); });
}

// Debian maps a machine's own name to 127.0.1.1 in /etc/hosts. The process would listen there, and no peer reach it.
void CheckHostIsReachable(const ClusterConfig& config, const ProcessConfig& process) {
  if (process.kind == ProcessKind::kProxy || process.host == "localhost") return;
  const std::optional<std::string> address = TryResolveHost(process.host);
  if (!address || *address == process.host || !IsLoopbackAddress(*address)) return;
  std::set<std::string> resolved_hosts = {process.host};
  for (const ProcessConfig& peer : config.processes) {
    if (peer.kind == ProcessKind::kProxy || !resolved_hosts.insert(peer.host).second) continue;
    if (const std::optional<std::string> peer_address = TryResolveHost(peer.host);
        peer_address && !IsLoopbackAddress(*peer_address)) {
      throw CommandError(
          "host of {}: {} resolves to the loopback address {} on this machine, where {} at {} cannot reach it. Correct "
          "that name in /etc/hosts, or set host to an IP address",
          process.name, process.host, *address, peer.name, *peer_address);
    }
  }
}

}  // namespace

void RunDaemon(ProcessKind kind, const ProcessDirectory& directory) {
  // The kernel sends it to a process that is paused when its parent, such as `hexad local start`, exits. etcd inherits
  // the disposition.
  std::signal(SIGHUP, SIG_IGN);
  const Path file = directory.GetConfigFile();
  const ClusterConfig config = ParseClusterConfig(ParseToml(ReadFile(file), file), DetectMachineResources());
  const ProcessConfig* process = config.FindProcess(config.own_name);
  if (process == nullptr || process->kind != kind) {
    throw CommandError("--dir: {} configures '{}', which is not a [[{}]] process", file.string(), config.own_name,
                       GetKindName(kind));
  }
  ThrowIfError(ConfigureLogging(process->log_level), "configure logging");
  CheckHostIsReachable(config, *process);
  if (kind == ProcessKind::kEtcd) RunEtcdMember(directory, config, *process);
  if (kind == ProcessKind::kServer) StartMemoryHolder();

  Daemon daemon(directory, config, *process);
  if (kind == ProcessKind::kStorage) RunStorageNode(daemon, directory, *process);
  if (kind == ProcessKind::kController) RunController(daemon, directory, *process);
  if (kind == ProcessKind::kProxy) RunProxy(daemon, config, *process);
  RunServer(daemon, directory, *process);
}

}  // namespace hexad
