#include "tools/local/local_layout.h"

#include <algorithm>
#include <array>

#include "config/process_config_reader.h"
#include "runtime/host/command_error.h"
#include "runtime/host/sockets.h"
#include "runtime/host/units.h"
#include "tools/local/site_network.h"

namespace hexad {
namespace {

constexpr std::array<std::string_view, 3> kSites = {"a", "b", "c"};
// For storage nodes and proxies that are added later.
constexpr size_t kSparePortCount = 20;
// Distribution by log nodes saves the writer's link, which loopback does not need. With this many nodes on one machine,
// it takes cores that the others lack (journal/decisions/frame_schedule.md).
constexpr size_t kMinNodeCountWithoutDistributors = 100;

std::string FormatMebibytes(uint64_t byte_count) { return fmt::format("{}MiB", byte_count / kMebibyte); }

// A proxy shares the cores with its clients and with the writer. Each of its threads serves two session threads.
toml::table CreateProxyDefaults(const MachineResources& machine) {
  return toml::table{{"thread_count", std::clamp<int64_t>(static_cast<int64_t>(machine.core_count) * 3 / 16, 1, 12)},
                     {"max_spin_duration", "0us"}};
}

// Caches get a third of the memory and redo a quarter; the rest is left to the page cache and the clients. Any server
// may become the writer, so each has the writer's threads, which cost little while they are idle.
toml::table DivideMachine(const LocalLayout& layout, const MachineResources& machine) {
  const size_t node_count = layout.nodes_per_site * kSites.size();
  const size_t server_count = layout.replica_count + 1;
  const auto core_count = static_cast<int64_t>(machine.core_count);
  toml::table server{
      {"cache_size",
       FormatMebibytes(std::clamp(machine.memory_bytes / 3 / server_count, 64 * kMebibyte, 8 * kGibibyte))},
      {"session_thread_count", std::clamp<int64_t>(core_count * 3 / 8, 2, 24)},
      {"network_thread_count", std::clamp<int64_t>(core_count / 16, 1, 8)},
  };
  toml::table storage{
      {"redo_memory", FormatMebibytes(std::clamp(machine.memory_bytes / 4 / node_count, 8 * kMebibyte, 2 * kGibibyte))},
  };
  toml::table proxy = CreateProxyDefaults(machine);
  // Polling pays only while a process has a core to itself.
  if (machine.core_count < node_count + server_count) {
    server.insert("max_spin_duration", "0us");
    storage.insert("max_spin_duration", "0us");
  } else {
    proxy.erase("max_spin_duration");
  }
  // Forwarding saves that link too, and would have nine log nodes sync the one disk instead of six.
  server.insert("min_forwarded_log_rate", "1024GiB");
  if (node_count >= kMinNodeCountWithoutDistributors) server.insert("use_distributors", false);
  return toml::table{
      {"server", server}, {"storage", storage}, {"proxy", proxy}, {"etcd", toml::table{{"thread_count", 1}}}};
}

// The host reaches a namespace only at its site's address, so every port is opened there.
void SetHost(ProcessKind kind, const std::string& host, toml::table& table) {
  if (host == kLoopbackHost) return;
  table.insert("host", host);
  table.insert("metrics_host", host);
  if (kind == ProcessKind::kController) table.insert("status_host", host);
}

toml::table& GetOrCreateTable(toml::table& parent, std::string_view key) {
  return *parent.emplace<toml::table>(key).first->second.as_table();
}

std::vector<std::string_view> ListPortKeys(ProcessKind kind) {
  if (kind == ProcessKind::kStorage) return {"port", "metrics_port"};
  return {GetServicePortKey(kind), kind == ProcessKind::kProxy ? "read_port" : "port", "metrics_port"};
}

// Returns the host and ports of a process that joins the cluster in `site`.
toml::table CreateAddressTable(const ClusterConfig& config, ProcessKind kind, const std::string& site) {
  const auto neighbor = std::ranges::find(config.processes, site, &ProcessConfig::site);
  if (neighbor == config.processes.end()) {
    throw CommandError("--site: expected one of {}, got {:?}", fmt::join(config.ListSites(), ", "), site);
  }
  uint16_t last_port = 0;
  for (const ProcessConfig& process : config.processes) {
    last_port = std::max({last_port, process.port, process.metrics_port, process.service_port, process.read_port});
  }
  toml::table table;
  SetHost(kind, neighbor->host, table);
  for (const std::string_view key : ListPortKeys(kind)) {
    do {
      ++last_port;
    } while (!IsPortFree(std::string(kLoopbackHost), last_port));
    table.insert(key, last_port);
  }
  return table;
}

}  // namespace

size_t LocalLayout::CountPorts() const {
  const size_t other_process_count = replica_count + 1 + proxy_count + kSites.size() + etcd_member_count;
  return 2 * (nodes_per_site + log_nodes_per_site) * kSites.size() + 3 * other_process_count + kSparePortCount;
}

toml::table CreateLocalDocument(const LocalLayout& layout, const MachineResources& machine) {
  toml::table document{{"defaults", DivideMachine(layout, machine)}, {"local", toml::table()}};
  if (layout.subnet_index) GetOrCreateTable(document, "local").insert("subnet_index", *layout.subnet_index);

  int next_port = layout.base_port;
  const auto add_processes = [&](ProcessKind kind, size_t process_count, bool are_log_nodes = false) {
    for (size_t index = 0; index < process_count; ++index) {
      const size_t site_index = index % kSites.size();
      const bool is_one_per_site = kind == ProcessKind::kController || kind == ProcessKind::kProxy;
      const std::string number = is_one_per_site ? "" : std::to_string(index / kSites.size() + 1);
      toml::table table{
          {"name", fmt::format("{}-{}{}", are_log_nodes ? "log" : GetKindName(kind), kSites[site_index], number)},
          {"site", kSites[site_index]}};
      if (are_log_nodes) table.insert("role", "log");
      if (layout.subnet_index) SetHost(kind, SiteNetwork::GetSiteHost(*layout.subnet_index, site_index), table);
      for (const std::string_view key : ListPortKeys(kind)) table.insert(key, next_port++);
      document.emplace<toml::array>(GetKindName(kind)).first->second.as_array()->push_back(std::move(table));
    }
  };
  add_processes(ProcessKind::kServer, layout.replica_count + 1);
  add_processes(ProcessKind::kController, kSites.size());
  add_processes(ProcessKind::kEtcd, layout.etcd_member_count);
  add_processes(ProcessKind::kStorage, layout.nodes_per_site * kSites.size());
  add_processes(ProcessKind::kStorage, layout.log_nodes_per_site * kSites.size(), /*are_log_nodes=*/true);
  add_processes(ProcessKind::kProxy, layout.proxy_count);
  return document;
}

toml::table CreateLocalNodeTable(const ClusterConfig& config, const std::string& site) {
  return CreateAddressTable(config, ProcessKind::kStorage, site);
}

void AddLocalProxies(size_t proxy_count, const MachineResources& machine, toml::table& document) {
  const std::string_view kind_name = GetKindName(ProcessKind::kProxy);
  GetOrCreateTable(document, "defaults").insert(kind_name, CreateProxyDefaults(machine));
  for (const std::string& site : ParseClusterConfig(document, machine).ListSites()) {
    const ClusterConfig config = ParseClusterConfig(document, machine);
    const ProcessList proxies = config.ListProcesses(ProcessKind::kProxy);
    if (proxies.size() >= proxy_count || std::ranges::count(proxies, site, &ProcessConfig::site) > 0) continue;
    toml::table table = CreateAddressTable(config, ProcessKind::kProxy, site);
    table.insert("name", fmt::format("{}-{}", kind_name, site));
    table.insert("site", site);
    document.emplace<toml::array>(kind_name).first->second.as_array()->push_back(std::move(table));
  }
}

void ApplySetting(const std::string& setting, toml::table& document) {
  const size_t dot_index = setting.find('.');
  const size_t equals_index = setting.find('=');
  if (equals_index == std::string::npos || dot_index > equals_index) {
    throw CommandError("--set: expected TABLE.KEY=VALUE, such as storage.redo_memory=64MiB, got {:?}", setting);
  }
  const std::string table_name = setting.substr(0, dot_index);
  const std::string key = setting.substr(dot_index + 1, equals_index - dot_index - 1);
  const std::string value = setting.substr(equals_index + 1);
  toml::table& table = GetOrCreateTable(
      table_name == "volume" || table_name == "backup" ? document : GetOrCreateTable(document, "defaults"), table_name);
  try {
    table.insert_or_assign(key, toml::parse("value = " + value)["value"]);
  } catch (const toml::parse_error&) {
    table.insert_or_assign(key, value);
  }
}

}  // namespace hexad
