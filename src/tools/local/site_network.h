#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "runtime/host/subprocess.h"

namespace hexad {

// A network namespace for each site of a local cluster. Each has a veth pair to a bridge, and so does the host. The
// bridge has a namespace of its own, so that the host's firewall does not see the traffic between sites.
// Every method needs CAP_NET_ADMIN and CAP_SYS_ADMIN.
class SiteNetwork {
 public:
  SiteNetwork(std::string cluster_id, uint32_t subnet_index, std::vector<std::string> sites);

  // Returns a random subnet that no running cluster uses.
  static uint32_t ChooseSubnet();
  static std::string GetSiteHost(uint32_t subnet_index, size_t site_index);

  // Does nothing if the network exists. After a failure, nothing is left behind.
  void Create() const;
  void Destroy() const;

  // Silently drops the packets between `site` and the other sites. The host still reaches every site.
  void PartitionSite(const std::string& site) const;
  void HealPartitions() const;

  // Returns a command that runs `command` in the site's namespace, with the same pid.
  [[nodiscard]] CommandLine WrapCommand(const std::string& site, const CommandLine& command) const;

 private:
  [[nodiscard]] std::string GetNamespace(const std::string& site) const;
  [[nodiscard]] std::string GetBridgeNamespace() const;
  [[nodiscard]] bool IsCreated() const;
  void CreateLinks() const;
  void DropPackets(size_t source_index, size_t destination_index) const;

  std::string cluster_id_;
  uint32_t subnet_index_;
  std::vector<std::string> sites_;
};

}  // namespace hexad
