// The cluster file, parsed. docs/configuration.md describes its keys.
#pragma once

#include <toml++/toml.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "backup/backup_options.h"
#include "backup/store/store_location.h"
#include "controller/controller_options.h"
#include "proxy/proxy_options.h"
#include "runtime/host/files.h"
#include "runtime/host/machine.h"
#include "runtime/system_environment.h"
#include "server/server.h"
#include "storage/storage_options.h"

namespace hexad {

inline constexpr int kConfigFormatVersion = 1;
inline constexpr std::string_view kLoopbackHost = "127.0.0.1";
inline constexpr uint32_t kLocalSubnetCount = 16'384;
// From this many data nodes on, a cluster should have log nodes (journal/decisions/log_nodes.md).
inline constexpr size_t kMinDataNodesForLogNodes = 30;

enum class ProcessKind { kEtcd, kStorage, kController, kServer, kProxy };
inline constexpr std::array kProcessKinds = {ProcessKind::kEtcd, ProcessKind::kStorage, ProcessKind::kController,
                                             ProcessKind::kServer, ProcessKind::kProxy};

// The name of the kind's tables in the cluster file, and of the subcommand that runs it.
std::string_view GetKindName(ProcessKind kind);

HolderKind GetHolderKind(ProcessKind kind);

std::string FormatAddress(std::string_view host, uint16_t port);

struct EtcdOptions {
  std::string binary = "etcd";
  size_t thread_count = 4;
};

struct ProcessConfig {
  [[nodiscard]] std::string GetAddress() const { return FormatAddress(host, port); }
  [[nodiscard]] std::string GetMetricsAddress() const { return FormatAddress(metrics_host, metrics_port); }

  ProcessKind kind = ProcessKind::kStorage;
  std::string name;
  std::string site;
  std::string host{kLoopbackHost};
  // Where other Hexad processes reach this one, over mutual TLS. 0 for a proxy, which none reaches.
  uint16_t port = 0;
  // The client_port of a server or proxy, a controller's status_port or an etcd member's peer_port. 0 for a storage
  // node.
  uint16_t service_port = 0;
  // A proxy's port for sessions on the replicas. 0 for other kinds.
  uint16_t read_port = 0;
  std::string metrics_host{kLoopbackHost};
  uint16_t metrics_port = 0;
  // Relative to the process directory, unless absolute.
  Path data_directory = "data";
  std::string log_level = "info";
  SystemOptions system;

  // Only the options of `kind` are set. Names of other processes are filled in when the process starts.
  EtcdOptions etcd;
  storage::StorageOptions storage;
  controller::ControllerOptions controller;
  server::ServerOptions server;
  proxy::ProxyOptions proxy;
};

using ProcessList = std::vector<const ProcessConfig*>;

struct BackupConfig {
  // Its `credentials_file` is on the host of `hexad init`, and relative to the cluster file.
  backup::StoreLocation location;
  // Names of processes are filled in when a controller starts.
  backup::ArchiverOptions archiver;
};

struct ClusterConfig {
  // In the file's order.
  [[nodiscard]] ProcessList ListProcesses(ProcessKind kind) const;
  // The storage nodes of one role.
  [[nodiscard]] ProcessList ListDataNodes() const;
  [[nodiscard]] ProcessList ListLogNodes() const;
  [[nodiscard]] const ProcessConfig* FindProcess(std::string_view name) const;
  // Throws unless there is such a process.
  [[nodiscard]] const ProcessConfig& GetProcess(ProcessKind kind, std::string_view name) const;
  // The kind that the process's certificate must have.
  [[nodiscard]] HolderKind GetCertificateKind(const ProcessConfig& process) const;
  // Sorted. A proxy only names a site, so it adds none.
  [[nodiscard]] std::vector<std::string> ListSites() const;

  uint64_t segment_bytes = uint64_t{10} << 30;
  uint32_t initial_segment_count = 0;
  std::optional<BackupConfig> backup;
  // True if `hexad local` manages the processes.
  bool is_local = false;
  // Selects the subnet of a local cluster whose sites have network namespaces.
  std::optional<uint32_t> subnet_index;
  // Set in a process file: the process that it configures.
  std::string own_name;
  std::vector<ProcessConfig> processes;
};

// The functions below throw CommandError.

toml::table ParseToml(std::string_view text, const Path& file);
std::string FormatToml(const toml::table& document);

// Checks each key. Sizes and thread counts that `document` omits are chosen for a process that has `machine` to itself.
ClusterConfig ParseClusterConfig(const toml::table& document, const MachineResources& machine);

// Checks that the processes can form a cluster.
void ValidateTopology(const ClusterConfig& config);
// Returns a message for each way in which a valid cluster would fail to survive the loss of a site and a node.
std::vector<std::string> ListRedundancyWarnings(const ClusterConfig& config);
// Empty unless the cluster has too few log nodes to use them, or is large enough to need them.
std::string DescribeMissingLogNodes(const ClusterConfig& config);

}  // namespace hexad
