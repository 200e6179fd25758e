#include "tools/local/port_reservation.h"

#include <unistd.h>

#include <algorithm>
#include <random>
#include <sstream>

#include "config/cluster_config.h"
#include "runtime/host/command_error.h"
#include "runtime/host/sockets.h"

namespace hexad {
namespace {

namespace fs = std::filesystem;

constexpr size_t kFirstPort = 10'000;
constexpr size_t kPortsPerBlock = 100;

// An outgoing connection may take any ephemeral port while its server is down.
size_t GetPortLimit() {
  constexpr size_t kDefaultFirstEphemeralPort = 32'768;
  size_t first_ephemeral_port = 0;
  std::istringstream(TryReadFile("/proc/sys/net/ipv4/ip_local_port_range").value_or("")) >> first_ephemeral_port;
  return first_ephemeral_port >= 2 * kFirstPort ? first_ephemeral_port : kDefaultFirstEphemeralPort;
}

}  // namespace

uint16_t ReservePorts(size_t port_count, const Path& cluster_directory) {
  // A block's reservation is a symbolic link to the cluster directory, named by the block's first port.
  const Path registry = fs::temp_directory_path() / fmt::format("hexad-ports-{}", getuid());
  fs::create_directories(registry);
  const DirectoryLock lock(registry);
  const auto is_available = [&registry](size_t port) {
    std::error_code ignored;
    const bool is_reserved = port % kPortsPerBlock == 0 && fs::exists(registry / std::to_string(port), ignored);
    return !is_reserved && IsPortFree(std::string(kLoopbackHost), port);
  };

  std::vector<size_t> base_ports;
  for (size_t port = kFirstPort, limit = GetPortLimit(); port + port_count <= limit; port += kPortsPerBlock) {
    base_ports.push_back(port);
  }
  // A random order makes a collision with another user's stopped cluster unlikely.
  std::ranges::shuffle(base_ports, std::random_device());
  for (const size_t base_port : base_ports) {
    size_t end_port = base_port;
    while (end_port < base_port + port_count && is_available(end_port)) ++end_port;
    if (end_port < base_port + port_count) continue;
    for (size_t port = base_port; port < end_port; port += kPortsPerBlock) {
      fs::remove(registry / std::to_string(port));
      fs::create_symlink(fs::absolute(cluster_directory), registry / std::to_string(port));
    }
    return base_port;
  }
  throw CommandError("found no {} consecutive free ports; pass --base-port, or delete unused clusters listed in {}",
                     port_count, registry.string());
}

}  // namespace hexad
