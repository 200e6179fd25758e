#pragma once

#include <string_view>

#include "config/cluster_config.h"
#include "config/table_reader.h"

namespace hexad {

// The key of ProcessConfig::service_port. Empty for a storage node.
std::string_view GetServicePortKey(ProcessKind kind);

// Reads one process's table, such as a [[server]].
ProcessConfig ReadProcessConfig(ProcessKind kind, TableReader& table, const MachineResources& machine);

}  // namespace hexad
