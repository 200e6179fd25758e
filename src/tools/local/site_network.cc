#include "tools/local/site_network.h"

#include <net/if.h>

#include <algorithm>
#include <random>

#include "config/cluster_config.h"
#include "runtime/host/command_error.h"

namespace hexad {
namespace {

// Subnets are /29 blocks of 198.18.0.0/15, which RFC 2544 reserves for tests. Sites have the first three addresses.
constexpr uint32_t kFirstAddress = 198U << 24 | 18U << 16;
constexpr uint32_t kAddressesPerSubnet = 8;
constexpr size_t kHostAddressIndex = 5;

// The name is unique to the subnet, so two clusters cannot both have it.
std::string GetHostInterface(uint32_t subnet_index) { return fmt::format("hexad{}", subnet_index); }

bool HasHostInterface(uint32_t subnet_index) { return if_nametoindex(GetHostInterface(subnet_index).c_str()) != 0; }

bool HasNamespace(const std::string& name) { return std::filesystem::exists(Path("/run/netns") / name); }

// Runs `ip` in a namespace or, if `name` is empty, on the host.
void RunIp(const std::string& name, CommandLine arguments) {
  if (!name.empty()) arguments.insert(arguments.begin(), {"-netns", name});
  arguments.insert(arguments.begin(), "ip");
  RunProgram(arguments);
}

}  // namespace

SiteNetwork::SiteNetwork(std::string cluster_id, uint32_t subnet_index, std::vector<std::string> sites)
    : cluster_id_(std::move(cluster_id)), subnet_index_(subnet_index), sites_(std::move(sites)) {}

uint32_t SiteNetwork::ChooseSubnet() {
  std::random_device random;
  while (true) {
    if (const uint32_t subnet_index = random() % kLocalSubnetCount; !HasHostInterface(subnet_index))
      return subnet_index;
  }
}

std::string SiteNetwork::GetSiteHost(uint32_t subnet_index, size_t site_index) {
  const uint32_t address = kFirstAddress + subnet_index * kAddressesPerSubnet + site_index + 1;
  return fmt::format("{}.{}.{}.{}", address >> 24, address >> 16 & 0xff, address >> 8 & 0xff, address & 0xff);
}

std::string SiteNetwork::GetNamespace(const std::string& site) const { return GetBridgeNamespace() + "-" + site; }

std::string SiteNetwork::GetBridgeNamespace() const { return "hexad-" + cluster_id_; }

bool SiteNetwork::IsCreated() const { return HasNamespace(GetBridgeNamespace()) && HasHostInterface(subnet_index_); }

void SiteNetwork::CreateLinks() const {
  const std::string bridge_namespace = GetBridgeNamespace();
  RunIp("", {"netns", "add", bridge_namespace});
  RunIp(bridge_namespace, {"link", "add", "switch", "up", "type", "bridge"});
  const auto attach_to_bridge = [&](const std::string& name, const std::string& interface, size_t address_index) {
    const std::string port = fmt::format("port{}", address_index);
    RunIp(name, {"link", "add", interface, "up", "type", "veth", "peer", "name", port, "netns", bridge_namespace});
    RunIp(name, {"address", "add", GetSiteHost(subnet_index_, address_index) + "/29", "dev", interface});
    RunIp(bridge_namespace, {"link", "set", port, "master", "switch", "up"});
  };
  for (size_t index = 0; index < sites_.size(); ++index) {
    RunIp("", {"netns", "add", GetNamespace(sites_[index])});
    RunIp(GetNamespace(sites_[index]), {"link", "set", "lo", "up"});
    attach_to_bridge(GetNamespace(sites_[index]), "eth0", index);
  }
  // Last, because it marks the network as complete.
  attach_to_bridge("", GetHostInterface(subnet_index_), kHostAddressIndex);
}

void SiteNetwork::Create() const {
  if (IsCreated()) return;
  if (HasHostInterface(subnet_index_)) {
    throw CommandError("another running cluster has this cluster's subnet, on the interface {}",
                       GetHostInterface(subnet_index_));
  }
  Destroy();
  try {
    CreateLinks();
  } catch (const CommandError& error) {
    Destroy();
    throw CommandError("--netns: cannot create network namespaces, which need root and iproute2: {}", error.what());
  }
}

void SiteNetwork::Destroy() const {
  // The kernel would delete the interface with its peer's namespace, but asynchronously.
  if (IsCreated()) RunIp("", {"link", "delete", GetHostInterface(subnet_index_)});
  for (const std::string& site : sites_) {
    if (HasNamespace(GetNamespace(site))) RunIp("", {"netns", "delete", GetNamespace(site)});
  }
  if (HasNamespace(GetBridgeNamespace())) RunIp("", {"netns", "delete", GetBridgeNamespace()});
}

// The rule is on the receiver, because a sender's own firewall would report each drop to the sending socket.
void SiteNetwork::DropPackets(size_t source_index, size_t destination_index) const {
  const std::string rules = fmt::format(
      "add table ip hexad; add chain ip hexad input {{ type filter hook input priority 0; }}; "
      "add rule ip hexad input ip saddr {} drop",
      GetSiteHost(subnet_index_, source_index));
  RunProgram(WrapCommand(sites_[destination_index], {"nft", rules}));
}

void SiteNetwork::PartitionSite(const std::string& site) const {
  const size_t site_index = std::ranges::find(sites_, site) - sites_.begin();
  if (site_index == sites_.size())
    throw CommandError("SITE: expected one of {}, got {:?}", fmt::join(sites_, ", "), site);
  if (!IsCreated()) throw CommandError("the cluster is down");
  for (size_t other_index = 0; other_index < sites_.size(); ++other_index) {
    if (other_index == site_index) continue;
    DropPackets(other_index, site_index);
    DropPackets(site_index, other_index);
  }
}

void SiteNetwork::HealPartitions() const {
  if (!IsCreated()) return;
  for (const std::string& site : sites_) RunProgram(WrapCommand(site, {"nft", "flush ruleset"}));
}

CommandLine SiteNetwork::WrapCommand(const std::string& site, const CommandLine& command) const {
  CommandLine wrapped = {"ip", "netns", "exec", GetNamespace(site)};
  wrapped.insert(wrapped.end(), command.begin(), command.end());
  return wrapped;
}

}  // namespace hexad
