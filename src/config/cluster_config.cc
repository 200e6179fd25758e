#include "config/cluster_config.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>
#include <sstream>

#include "config/process_config_reader.h"
#include "config/table_reader.h"
#include "controller/cluster_state.h"
#include "runtime/host/command_error.h"
#include "runtime/host/units.h"

namespace hexad {
namespace {

using controller::kSiteCount;

void ReadFormatVersion(TableReader& root) {
  int version = kConfigFormatVersion;
  root.ReadInteger("format_version", version, 1, INT32_MAX);
  if (version > kConfigFormatVersion) {
    root.RejectKey("format_version", fmt::format("version {} needs a newer hexad; this one reads version {}", version,
                                                 kConfigFormatVersion));
  }
}

void ReadVolumeTable(TableReader volume, ClusterConfig& config) {
  volume.ReadSize("segment_size", config.segment_bytes, kMebibyte, 64 * kGibibyte);
  // Decimal sizes are rarely multiples of the page size.
  config.segment_bytes -= config.segment_bytes % kPageBytes;
  volume.ReadInteger("initial_segment_count", config.initial_segment_count, 1, 65'536);
  volume.RejectUnknownKeys();
}

void ReadBackupTable(TableReader table, ClusterConfig& config) {
  if (!table.HasTable()) return;
  auto& [location, archiver] = config.backup.emplace();
  table.ReadString("url", location.url);
  table.ReadString("endpoint", location.endpoint);
  table.ReadString("region", location.region);
  table.ReadString("credentials_file", location.credentials_file);
  table.ReadDuration("retention", archiver.retention, 10s);
  table.ReadSize("spool_size", archiver.spool_disk_bytes, 0);
  table.RejectUnknownKeys();
  if (const absl::Status status = backup::ParseStoreUrl(location.url).status(); !status.ok()) {
    table.RejectKey("url", GetMessage(status));
  }
}

void ReadLocalTable(TableReader local, ClusterConfig& config) {
  config.is_local = local.HasTable();
  int subnet_index = -1;
  local.ReadInteger("subnet_index", subnet_index, 0, kLocalSubnetCount - 1);
  if (subnet_index >= 0) config.subnet_index = subnet_index;
  local.RejectUnknownKeys();
}

size_t CountInSite(const ProcessList& processes, const std::string& site) {
  return std::ranges::count(processes, site, &ProcessConfig::site);
}

ProcessList ListNodes(const ClusterConfig& config, bool are_log_nodes) {
  ProcessList nodes = config.ListProcesses(ProcessKind::kStorage);
  std::erase_if(nodes, [&](const ProcessConfig* node) { return node->storage.is_log_node != are_log_nodes; });
  return nodes;
}

bool IsOnLoopback(const ProcessConfig& process) {
  return process.host.starts_with("127.") || process.host == "localhost" || process.host == "::1";
}

// Such a proxy serves only the application on its own machine, which the cluster file does not identify.
bool IsOnUnnamedMachine(const ClusterConfig& config, const ProcessConfig& process) {
  return process.kind == ProcessKind::kProxy && IsOnLoopback(process) && !IsOnLoopback(config.processes.front());
}

void ValidateUniqueness(const ClusterConfig& config) {
  std::map<std::string, std::string> owners;
  for (const ProcessConfig& process : config.processes) {
    const auto claim_resource = [&](const std::string& resource, std::string_view key) {
      const std::string owner = fmt::format("{} of {}", key, process.name);
      const auto [entry, is_new] = owners.emplace(resource, owner);
      if (!is_new) throw CommandError("{}: {} is also the {}", owner, resource, entry->second);
    };
    claim_resource(fmt::format("'{}'", process.name), "name");
    const auto claim_port = [&](uint16_t port, std::string_view key) {
      const std::string machine = IsOnUnnamedMachine(config, process) ? " on the machine of " + process.name : "";
      if (port != 0) claim_resource(FormatAddress(process.host, port) + machine, key);
    };
    claim_port(process.port, "port");
    claim_port(process.metrics_port, "metrics_port");
    claim_port(process.service_port, GetServicePortKey(process.kind));
    claim_port(process.read_port, "read_port");
    if (process.data_directory.is_absolute()) {
      claim_resource(fmt::format("{}:{}", process.host, (process.data_directory / "").lexically_normal().string()),
                     "directory");
    }
  }
}

void ValidateReachability(const ClusterConfig& config) {
  const auto loopback_process = std::ranges::find_if(config.processes, [](const ProcessConfig& process) {
    return process.kind != ProcessKind::kProxy && IsOnLoopback(process);
  });
  const auto remote_process = std::ranges::find_if_not(config.processes, IsOnLoopback);
  if (loopback_process != config.processes.end() && remote_process != config.processes.end()) {
    throw CommandError("host of {}: {} (on {}) cannot reach the loopback address {}", loopback_process->name,
                       remote_process->name, remote_process->host, loopback_process->host);
  }
}

}  // namespace

std::string_view GetKindName(ProcessKind kind) {
  constexpr std::array<std::string_view, kProcessKinds.size()> kNames = {"etcd", "storage", "controller", "server",
                                                                         "proxy"};
  return kNames[static_cast<size_t>(kind)];
}

HolderKind GetHolderKind(ProcessKind kind) { return ParseHolderKind(GetKindName(kind)).value(); }

std::string FormatAddress(std::string_view host, uint16_t port) {
  const bool is_ipv6 = host.find(':') != std::string_view::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", host, port) : fmt::format("{}:{}", host, port);
}

ProcessList ClusterConfig::ListProcesses(ProcessKind kind) const {
  ProcessList matches;
  for (const ProcessConfig& process : processes) {
    if (process.kind == kind) matches.push_back(&process);
  }
  return matches;
}

ProcessList ClusterConfig::ListDataNodes() const { return ListNodes(*this, /*are_log_nodes=*/false); }

ProcessList ClusterConfig::ListLogNodes() const { return ListNodes(*this, /*are_log_nodes=*/true); }

const ProcessConfig* ClusterConfig::FindProcess(std::string_view name) const {
  const auto process = std::ranges::find(processes, name, &ProcessConfig::name);
  return process == processes.end() ? nullptr : &*process;
}

const ProcessConfig& ClusterConfig::GetProcess(ProcessKind kind, std::string_view name) const {
  const ProcessConfig* process = FindProcess(name);
  if (process == nullptr || process->kind != kind) {
    throw CommandError("the cluster file has no [[{}]] table with name '{}'", GetKindName(kind), name);
  }
  return *process;
}

HolderKind ClusterConfig::GetCertificateKind(const ProcessConfig& process) const {
  return backup && process.kind == ProcessKind::kController ? HolderKind::kArchiver : GetHolderKind(process.kind);
}

std::vector<std::string> ClusterConfig::ListSites() const {
  std::set<std::string> sites;
  for (const ProcessConfig& process : processes) {
    if (process.kind != ProcessKind::kProxy) sites.insert(process.site);
  }
  return {sites.begin(), sites.end()};
}

toml::table ParseToml(std::string_view text, const Path& file) {
  try {
    return toml::parse(text, file.string());
  } catch (const toml::parse_error& error) {
    throw CommandError("{}:{}:{}: {}", file.string(), error.source().begin.line, error.source().begin.column,
                       error.description());
  }
}

std::string FormatToml(const toml::table& document) {
  std::ostringstream text;
  text << toml::toml_formatter(document, toml::format_flags::allow_unicode_strings) << '\n';
  return text.str();
}

ClusterConfig ParseClusterConfig(const toml::table& document, const MachineResources& machine) {
  ClusterConfig config;
  TableReader root(&document, "");
  ReadFormatVersion(root);
  root.ReadString("process", config.own_name);
  ReadVolumeTable(root.ReadTable("volume"), config);
  ReadBackupTable(root.ReadTable("backup"), config);
  ReadLocalTable(root.ReadTable("local"), config);

  TableReader defaults = root.ReadTable("defaults");
  for (const ProcessKind kind : kProcessKinds) {
    const TableReader kind_defaults = defaults.ReadTable(GetKindName(kind));
    for (TableReader& table : root.ReadTableArray(GetKindName(kind))) {
      table.AddDefaults(kind_defaults);
      config.processes.push_back(ReadProcessConfig(kind, table, machine));
    }
  }
  defaults.RejectUnknownKeys();
  root.RejectUnknownKeys();

  if (config.initial_segment_count == 0) {
    config.initial_segment_count = config.ListDataNodes().size();
  }
  return config;
}

void ValidateTopology(const ClusterConfig& config) {
  for (const ProcessKind kind : kProcessKinds) {
    if (kind != ProcessKind::kProxy && config.ListProcesses(kind).empty()) {
      throw CommandError("{0}: the cluster needs at least one [[{0}]] table", GetKindName(kind));
    }
  }
  const std::vector<std::string> sites = config.ListSites();
  if (sites.size() != kSiteCount) {
    throw CommandError("site: expected {} sites, got {} ({})", kSiteCount, sites.size(), fmt::join(sites, ", "));
  }
  for (const std::string& site : sites) {
    if (const size_t node_count = CountInSite(config.ListDataNodes(), site); node_count < 2) {
      throw CommandError("storage: each site needs at least 2 storage nodes, and site {} has {}{}", site, node_count,
                         config.ListLogNodes().empty() ? "" : " besides its log nodes");
    }
  }
  for (const ProcessConfig* proxy : config.ListProcesses(ProcessKind::kProxy)) {
    if (std::ranges::count(sites, proxy->site) == 0) {
      throw CommandError("site of {}: expected the nearest of the sites {}, got {:?}", proxy->name,
                         fmt::join(sites, ", "), proxy->site);
    }
  }
  ValidateUniqueness(config);
  ValidateReachability(config);
}

std::vector<std::string> ListRedundancyWarnings(const ClusterConfig& config) {
  std::vector<std::string> warnings;
  for (const std::string& site : config.ListSites()) {
    if (CountInSite(config.ListDataNodes(), site) < 3) {
      warnings.push_back(fmt::format("site {} has no third storage node on which to rebuild a lost copy", site));
    }
    for (const ProcessKind kind : {ProcessKind::kEtcd, ProcessKind::kController, ProcessKind::kServer}) {
      const size_t total_count = config.ListProcesses(kind).size();
      const size_t required_count = kind == ProcessKind::kEtcd ? total_count / 2 + 1 : 1;
      if (total_count - CountInSite(config.ListProcesses(kind), site) <= required_count) {
        warnings.push_back(
            fmt::format("too few [[{}]] processes would survive the loss of site {} and one more machine",
                        GetKindName(kind), site));
      }
    }
  }
  return warnings;
}

std::string DescribeMissingLogNodes(const ClusterConfig& config) {
  const ProcessList log_nodes = config.ListLogNodes();
  if (log_nodes.empty()) {
    const size_t node_count = config.ListDataNodes().size();
    if (node_count < kMinDataNodesForLogNodes) return "";
    return fmt::format(
        "without log nodes, each commit waits for most of the {} storage nodes. Add {} [[storage]] tables with role = "
        "\"log\" to each site",
        node_count, controller::kLogVotersPerSite);
  }
  for (const std::string& site : config.ListSites()) {
    if (const size_t node_count = CountInSite(log_nodes, site); node_count < controller::kLogVotersPerSite) {
      return fmt::format("the log segment needs {} log nodes in each site, and site {} has {}",
                         controller::kLogVotersPerSite, site, node_count);
    }
  }
  return "";
}

}  // namespace hexad
