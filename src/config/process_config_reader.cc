#include "config/process_config_reader.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <regex>

#include "runtime/host/units.h"

namespace hexad {
namespace {

constexpr size_t kMaxDefaultQueryThreadCount = 8;
constexpr int kMaxThreadCount = 256;

struct DefaultPorts {
  uint16_t port;
  uint16_t metrics_port;
  uint16_t service_port;
  std::string_view service_port_key;
};

// Indexed by ProcessKind. They differ, so that one process of each kind can share a host.
constexpr std::array<DefaultPorts, kProcessKinds.size()> kDefaultPorts{{
    {7400, 7401, 7402, "peer_port"},
    {7410, 7411, 0, ""},
    {7420, 7421, 7422, "status_port"},
    {7430, 7431, 5432, "client_port"},
    {0, 7441, 6432, "client_port"},
}};
constexpr uint16_t kDefaultReadPort = 6433;

void ReadIdentifier(TableReader& table, std::string_view key, std::string& value) {
  static const std::regex pattern("[A-Za-z0-9][A-Za-z0-9_-]{0,62}");
  table.ReadString(key, value);
  if (value.empty()) table.RejectKey(key, "required key is missing");
  if (value.size() > 63 || !std::regex_match(value, pattern)) {
    table.RejectKey(key, fmt::format("expected up to 63 letters, digits, '-' and '_', got {:?}", value));
  }
}

void ReadHost(TableReader& table, std::string_view key, std::string& value) {
  static const std::regex pattern("[A-Za-z0-9][A-Za-z0-9.-]*|[0-9A-Fa-f]*:[0-9A-Fa-f]*:[0-9A-Fa-f:.]*");
  table.ReadString(key, value);
  if (value.size() > 253 || !std::regex_match(value, pattern)) {
    table.RejectKey(key, fmt::format("expected a DNS name or an IP address without a port, got {:?}", value));
  }
}

void ReadAddresses(TableReader& table, ProcessConfig& process) {
  ReadHost(table, "host", process.host);
  if (process.host == "0.0.0.0" || process.host == "::") {
    table.RejectKey("host", fmt::format("expected the address at which {} reach this one, got a wildcard address",
                                        process.kind == ProcessKind::kProxy ? "clients" : "other processes"));
  }
  ReadHost(table, "metrics_host", process.metrics_host);

  const DefaultPorts& defaults = kDefaultPorts[static_cast<size_t>(process.kind)];
  process.port = defaults.port;
  process.metrics_port = defaults.metrics_port;
  process.service_port = defaults.service_port;
  if (process.port != 0) table.ReadInteger("port", process.port, 1, UINT16_MAX);
  table.ReadInteger("metrics_port", process.metrics_port, 1, UINT16_MAX);
  if (process.service_port != 0) table.ReadInteger(defaults.service_port_key, process.service_port, 1, UINT16_MAX);
}

void ReadDataDirectory(TableReader& table, ProcessConfig& process) {
  std::string directory = process.data_directory;
  table.ReadString("directory", directory);
  process.data_directory = Path(directory).lexically_normal();
  if (process.data_directory == "." || *process.data_directory.begin() == "..") {
    table.RejectKey("directory", "expected an absolute path, or a subdirectory of the process directory");
  }
}

void ReadRuntimeOptions(TableReader& table, ProcessConfig& process) {
  constexpr std::array<std::string_view, 4> kLogLevels = {"debug", "info", "warning", "error"};
  table.ReadString("log_level", process.log_level);
  if (std::ranges::count(kLogLevels, process.log_level) == 0) {
    table.RejectKey("log_level",
                    fmt::format("expected one of {}, got {:?}", fmt::join(kLogLevels, ", "), process.log_level));
  }
  table.ReadDuration("max_spin_duration", process.system.max_spin_duration, Duration::zero());
}

void ReadEtcdOptions(TableReader& table, ProcessConfig& process) {
  ReadDataDirectory(table, process);
  table.ReadString("binary", process.etcd.binary);
  table.ReadInteger("thread_count", process.etcd.thread_count, 1, kMaxThreadCount);
}

void ReadStorageOptions(TableReader& table, const MachineResources& machine, ProcessConfig& process) {
  ReadDataDirectory(table, process);
  table.ReadBoolean("use_io_uring", process.system.use_io_uring);

  storage::StorageOptions& options = process.storage;
  options.name = process.name;
  options.site = process.site;
  options.address = process.GetAddress();
  std::string role = "data";
  table.ReadString("role", role);
  if (role != "data" && role != "log")
    table.RejectKey("role", fmt::format(R"(expected "data" or "log", got {:?})", role));
  options.is_log_node = role == "log";
  options.redo_memory_bytes = std::min(machine.memory_bytes / 4, 16 * kGibibyte);
  table.ReadSize("redo_memory", options.redo_memory_bytes, 8 * kMebibyte, 16 * kGibibyte);
  table.ReadDuration("max_redo_age", options.max_redo_age);
  table.ReadSize("max_replay_size", options.max_replay_bytes, kMebibyte);
  table.ReadSize("retained_wal_size", options.retained_wal_bytes, 0);
  table.ReadSize("disk_reserve", options.disk_reserve_bytes, 64 * kMebibyte);
  table.ReadSize("repair_rate_under_load", options.loaded_transfer_bytes_per_second, kMebibyte);
  table.ReadSize("min_repair_rate", options.min_transfer_bytes_per_second, kMebibyte);
  // One loop moves about 0.4 GB/s, so eight fill a link of 25 Gbit/s. A log node transfers no pages.
  options.transfer_loop_count = options.is_log_node ? 1 : std::clamp<size_t>(machine.core_count / 2, 1, 8);
  table.ReadDuration("scrub_period", options.scrub_period);
  options.page_cache_bytes = std::min({options.redo_memory_bytes, machine.memory_bytes / 4, 8 * kGibibyte});
  table.ReadSize("page_cache_size", options.page_cache_bytes, 0);
  bool use_page_cache = true;
  table.ReadBoolean("use_page_cache", use_page_cache);
  if (!use_page_cache) options.page_cache_bytes = 0;
}

void ReadControllerOptions(TableReader& table, ProcessConfig& process) {
  controller::ControllerOptions& options = process.controller;
  options.name = process.name;
  options.site = process.site;
  options.address = process.GetAddress();
  std::string status_host(kLoopbackHost);
  ReadHost(table, "status_host", status_host);
  options.http_address = FormatAddress(status_host, process.service_port);

  table.ReadDuration("replacement_delay", options.repair.replacement_delay);
  table.ReadDuration("stall_timeout", options.repair.stall_timeout);
  table.ReadDuration("site_outage_delay", options.repair.site_outage_delay);
  table.ReadDuration("site_return_delay", options.repair.site_return_delay);
  table.ReadDuration("rebalance_delay", options.repair.rebalance_delay);
  table.ReadInteger("max_moves_per_node", options.repair.max_moves_per_node, 1, 1000);
  table.ReadInteger("extra_voters_per_site", options.repair.extra_voters_per_site, 0, 4);
  table.ReadBoolean("extra_voters_are_log_only", options.repair.extra_voters_are_log_only);
}

// The cache and the three totals must fit together, with a reserve for the replica backlog, connections and the
// program.
void FitServerDefaultsToMemory(size_t memory_bytes, server::ServerOptions& options) {
  size_t reserved_bytes = 192 * kMebibyte;
  const auto limit_total = [&](size_t& total_bytes, size_t divisor) {
    total_bytes = std::min(total_bytes, memory_bytes / divisor);
    reserved_bytes += total_bytes;
  };
  limit_total(options.engine.total_transaction_bytes, 4);
  limit_total(options.database.total_work_memory_bytes, 8);
  limit_total(options.frontend.total_input_bytes, 16);
  options.engine.cache_bytes =
      std::clamp(memory_bytes - std::min(memory_bytes, reserved_bytes), memory_bytes / 8, memory_bytes / 2);
}

void ReadServerOptions(TableReader& table, const MachineResources& machine, ProcessConfig& process) {
  server::FrontendOptions& frontend = process.server.frontend;
  frontend.client_address = FormatAddress(process.host, process.service_port);
  frontend.session_thread_count = std::clamp<size_t>(machine.core_count * 3 / 4, 1, kMaxThreadCount);
  table.ReadInteger("session_thread_count", frontend.session_thread_count, 1, kMaxThreadCount);
  size_t& query_thread_count = process.server.database.worker_thread_count;
  // The engine has state for a limited number of loops.
  const size_t max_query_thread_count = kMaxThreadCount - frontend.session_thread_count;
  query_thread_count = std::min({machine.core_count / 4, kMaxDefaultQueryThreadCount, max_query_thread_count});
  table.ReadInteger("query_thread_count", query_thread_count, 0, max_query_thread_count);
  table.ReadInteger("max_connections", frontend.max_connections, 1, 100'000);
  table.ReadBoolean("require_tls", frontend.require_tls);
  table.ReadDuration("commit_timeout", frontend.commit_timeout);

  FitServerDefaultsToMemory(machine.memory_bytes, process.server);
  table.ReadSize("cache_size", process.server.engine.cache_bytes, kMebibyte);
  table.ReadSize("work_memory", process.server.database.work_memory_bytes, kMebibyte);
  table.ReadSize("total_work_memory", process.server.database.total_work_memory_bytes, kMebibyte);
  table.ReadBoolean("defer_locks", process.server.database.defers_locks);
  table.ReadSize("total_transaction_memory", process.server.engine.total_transaction_bytes, kMebibyte);
  table.ReadSize("total_input_memory", frontend.total_input_bytes, kMebibyte);

  volume::VolumeOptions& volume = process.server.volume;
  volume.name = process.name;
  volume.site = process.site;
  volume.peer_address = process.GetAddress();
  volume.network_thread_count = std::max<size_t>(1, machine.core_count / 4);
  table.ReadInteger("network_thread_count", volume.network_thread_count, 1, kMaxThreadCount);
  volume.read_thread_count = std::max<size_t>(1, machine.core_count / 4);
  table.ReadInteger("read_thread_count", volume.read_thread_count, 1, kMaxThreadCount);
  table.ReadInteger("min_relayed_node_count", volume.min_relayed_node_count, 0, 1'000'000);
  table.ReadBoolean("use_distributors", volume.uses_distributors);
  table.ReadSize("min_forwarded_log_rate", volume.min_forwarded_log_rate, 0);
  table.ReadDuration("message_interval", volume.message_interval, Duration::zero());
  table.ReadDuration("max_message_interval", volume.max_message_interval, Duration::zero());
  table.ReadDuration("max_snapshot_age", volume.max_snapshot_age, 1s);
  table.ReadDuration("silence_timeout", volume.silence_timeout, 2 * volume.heartbeat_period);
  table.ReadSize("max_undurable_redo", volume.max_undurable_bytes, kMebibyte);
  bool uses_lease_reads = false;
  table.ReadBoolean("lease_reads", uses_lease_reads);
  if (uses_lease_reads) {
    table.RejectKey("lease_reads",
                    "true is no longer supported, because a writer whose clock stops could return stale rows. "
                    "Delete this line");
  }
  table.ReadBoolean("relays_redo", volume.forwards_redo);
  volume.replica_backlog_bytes = std::max(volume.replica_backlog_bytes, process.server.engine.cache_bytes / 16);
  table.ReadSize("replica_backlog", volume.replica_backlog_bytes, kMebibyte);
}

void ReadProxyOptions(TableReader& table, const MachineResources& machine, ProcessConfig& process) {
  process.read_port = kDefaultReadPort;
  table.ReadInteger("read_port", process.read_port, 1, UINT16_MAX);

  proxy::ProxyOptions& options = process.proxy;
  options.site = process.site;
  options.client_address = FormatAddress(process.host, process.service_port);
  options.read_address = FormatAddress(process.host, process.read_port);
  std::string socket_directory;
  table.ReadString("socket_directory", socket_directory);
  if (!socket_directory.empty()) {
    if (!socket_directory.starts_with('/')) table.RejectKey("socket_directory", "expected an absolute path");
    // The names that libpq derives from a directory and a port.
    options.client_socket_file = fmt::format("{}/.s.PGSQL.{}", socket_directory, process.service_port);
    options.read_socket_file = fmt::format("{}/.s.PGSQL.{}", socket_directory, process.read_port);
  }
  // As many as a server on a like machine has session loops, so that the links divide evenly among them.
  options.thread_count = std::clamp<size_t>(machine.core_count * 3 / 4, 1, 12);
  table.ReadInteger("thread_count", options.thread_count, 1, kMaxThreadCount);
  table.ReadInteger("max_connections", options.max_connections, 1, 100'000);
  table.ReadDuration("server_wait_timeout", options.server_wait_timeout);
  table.ReadDuration("max_batch_interval", options.max_batch_interval, Duration::zero());
  if (options.max_batch_interval > 10ms) table.RejectKey("max_batch_interval", "expected at most \"10ms\"");
}

}  // namespace

std::string_view GetServicePortKey(ProcessKind kind) {
  return kDefaultPorts[static_cast<size_t>(kind)].service_port_key;
}

ProcessConfig ReadProcessConfig(ProcessKind kind, TableReader& table, const MachineResources& machine) {
  ProcessConfig process{.kind = kind};
  ReadIdentifier(table, "name", process.name);
  if (process.name == "admin") table.RejectKey("name", "'admin' is reserved for the operator's directory");
  ReadIdentifier(table, "site", process.site);
  ReadAddresses(table, process);
  if (kind != ProcessKind::kEtcd) ReadRuntimeOptions(table, process);
  switch (kind) {
    case ProcessKind::kEtcd:
      ReadEtcdOptions(table, process);
      break;
    case ProcessKind::kStorage:
      ReadStorageOptions(table, machine, process);
      break;
    case ProcessKind::kController:
      ReadControllerOptions(table, process);
      break;
    case ProcessKind::kServer:
      ReadServerOptions(table, machine, process);
      break;
    case ProcessKind::kProxy:
      ReadProxyOptions(table, machine, process);
      break;
  }
  table.RejectUnknownKeys();
  return process;
}

}  // namespace hexad
