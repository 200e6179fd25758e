// Writes the cluster file of a cluster whose processes share one machine.
#pragma once

#include <toml++/toml.h>

#include <cstdint>
#include <optional>
#include <string>

#include "config/cluster_config.h"

namespace hexad {

struct LocalLayout {
  [[nodiscard]] size_t CountPorts() const;

  size_t nodes_per_site = 4;
  // Besides those.
  size_t log_nodes_per_site = 0;
  size_t replica_count = 5;
  // At most one in each site.
  size_t proxy_count = 1;
  // A multiple of the site count.
  size_t etcd_member_count = 9;
  uint16_t base_port = 0;
  // Set if each site has a network namespace.
  std::optional<uint32_t> subnet_index;
};

// Divides `machine` among the processes. The first server's client port is the base port.
toml::table CreateLocalDocument(const LocalLayout& layout, const MachineResources& machine);

// Returns the host and ports of a new storage node in `site`.
toml::table CreateLocalNodeTable(const ClusterConfig& config, const std::string& site);

// Adds proxies on free ports, in the sites that have none, until there are `proxy_count`.
void AddLocalProxies(size_t proxy_count, const MachineResources& machine, toml::table& document);

// Applies "volume.KEY=VALUE", "backup.KEY=VALUE", or "KIND.KEY=VALUE" for every process of that kind. A string needs
// no quotes.
void ApplySetting(const std::string& setting, toml::table& document);

}  // namespace hexad
