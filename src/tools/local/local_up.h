#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "daemon/admin/backup_setup.h"

namespace hexad {

// The flags of `hexad local up`. An absent one has its default in a new cluster, and is kept in an existing one.
struct LocalUpOptions {
  std::string directory;
  std::optional<size_t> nodes_per_site;
  std::optional<bool> has_log_nodes;
  std::optional<size_t> replica_count;
  std::optional<size_t> proxy_count;
  std::optional<size_t> etcd_member_count;
  std::optional<std::string> segment_size;
  std::optional<uint32_t> initial_segment_count;
  std::optional<std::string> cache_size;
  std::optional<uint16_t> base_port;
  bool use_namespaces = false;
  bool omit_servers = false;
  std::optional<std::string> backup_url;
  RestoreRequest restore;
  // For ApplySetting.
  std::vector<std::string> settings;
  int timeout_seconds = 300;
};

// Creates or restarts the cluster, and returns once the writer accepts commits. It also waits for full health: a new
// cluster until the timeout, and a restarted one briefly.
void RunLocalUp(const LocalUpOptions& options);

}  // namespace hexad
