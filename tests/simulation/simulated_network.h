#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "runtime/network.h"
#include "simulation/scheduler.h"
#include "simulation/simulated_processor.h"

namespace hexad::simulation {

// A machine, as the network sees it.
struct Host {
  std::string name;
  std::string site;
  bool is_powered = true;
  // May be set at any time. While null, tasks and handshakes take no CPU time.
  std::shared_ptr<SimulatedProcessor> processor;
};

struct NetworkOptions {
  // One way.
  LatencyModel intra_site_latency{20us, 100us};
  LatencyModel inter_site_latency{200us, 600us};
  // Written and not yet read, for each direction of a connection.
  size_t socket_buffer_bytes = size_t{256} << 10;
  // The chance that a Read returns only a prefix of the available bytes.
  double short_read_probability = 0.02;
  // A connection fails when its link has been interrupted for this long, as with TCP_USER_TIMEOUT and keepalive.
  Duration user_timeout = 30s;
  // After a link is restored, each connection resumes within this time.
  Duration max_retransmission_delay = 200ms;
};

// TCP between hosts. A blocked link delays bytes and never drops them, until the connection times out.
class SimulatedNetwork {
 public:
  SimulatedNetwork(Scheduler& scheduler, const NetworkOptions& options) : scheduler_(scheduler), options_(options) {}

  // May be changed at any time.
  NetworkOptions& GetOptions() { return options_; }

  // Connections to "NAME:PORT" go to `host`, as do those to any other address on which it has listened.
  void AddHost(const Host& host) { hosts_[host.name] = &host; }
  // Returns the Network of a process on `host`. A host has one process at a time.
  std::unique_ptr<Network> CreateInterface(const Host& host);

  // Blocks one direction. Calls nest, so that overlapping partitions are independent.
  void BlockLink(const Host& source, const Host& destination);
  void UnblockLink(const Host& source, const Host& destination);
  // Until UnblockAllLinks, a write of over `max_bytes` stalls its connection, as on a path with a wrong MTU.
  void BlockLargePackets(const Host& source, const Host& destination, size_t max_bytes) {
    max_packet_bytes_[{&source, &destination}] = max_bytes;
  }
  void UnblockAllLinks();
  [[nodiscard]] bool IsLinkOpen(const Host& source, const Host& destination) const;

  // What `hosts` receive from other hosts shares one link, packet by packet and in turn. A rate of 0 removes the limit.
  void LimitBandwidth(const std::vector<const Host*>& hosts, uint64_t bytes_per_second);
  // The bytes that have crossed the link that `host` is behind, since LimitBandwidth.
  [[nodiscard]] uint64_t GetLimitedBytes(const Host& host) const { return limited_links_.at(&host)->total_bytes; }

  // Aborts each connection of `host` with the given probability.
  void ResetConnections(const Host& host, double probability = 1);
  // The host's process has ended. Peers are notified, unless the host is not powered.
  void CloseSockets(const Host& host);
  // Call after changing Host::is_powered.
  void HandleLinkChange();

  [[nodiscard]] uint64_t GetSentBytes() const { return sent_bytes_; }
  // `observer` runs in the connecting fiber, at the start (true) and the end (false) of each connection attempt.
  using ConnectObserver = std::function<void(const Host& source, const std::string& address, bool is_start)>;
  void SetConnectObserver(ConnectObserver observer) { connect_observer_ = std::move(observer); }

 private:
  struct Socket;
  struct Port;
  struct LimitedLink {
    uint64_t bytes_per_second = 0;
    Duration free_time{};
    uint64_t total_bytes = 0;
  };
  struct Handshake;
  class SocketStream;
  class PortListener;
  class Interface;
  using SocketPointer = std::shared_ptr<Socket>;

  absl::StatusOr<std::unique_ptr<Listener>> Listen(const Host& host, const std::string& address);
  absl::StatusOr<std::unique_ptr<Stream>> Connect(const Host& host, const std::string& address, TimePoint deadline);
  // Suspends until first `host` and then `peer_host` has spent its CPU time. Returns false after `deadline`.
  bool CompleteHandshake(const Host& host, const Host& peer_host, TimePoint deadline);
  void QueueHandshake(const std::shared_ptr<Handshake>& handshake);
  void RunNextHandshake(const Host& host);
  Duration DrawLatency(const Host& source, const Host& destination);
  // Null if the bandwidth from `source` to `destination` has no limit.
  [[nodiscard]] LimitedLink* FindLimitedLink(const Host& source, const Host& destination) const;
  // Sends `data`, or the end of the stream if it is empty.
  void SendSegment(const SocketPointer& socket, std::string_view data);
  void DeliverSegments(const SocketPointer& socket);
  void CloseSocket(const SocketPointer& socket);
  [[nodiscard]] std::vector<SocketPointer> ListSockets(const Host* host) const;

  Scheduler& scheduler_;
  NetworkOptions options_;
  // By name and by address.
  absl::flat_hash_map<std::string, const Host*> hosts_;
  std::map<std::string, std::shared_ptr<Port>> ports_;
  // Every socket that is open or has undelivered segments, by id.
  std::map<uint64_t, SocketPointer> sockets_;
  uint64_t last_socket_id_ = 0;
  absl::flat_hash_map<std::pair<const Host*, const Host*>, int> block_counts_;
  absl::flat_hash_map<const Host*, std::shared_ptr<LimitedLink>> limited_links_;
  absl::flat_hash_map<std::pair<const Host*, const Host*>, size_t> max_packet_bytes_;
  // The first of each is running.
  std::map<const Host*, std::deque<std::shared_ptr<Handshake>>> handshakes_;
  bool is_link_check_scheduled_ = false;
  uint64_t sent_bytes_ = 0;
  ConnectObserver connect_observer_;
};

}  // namespace hexad::simulation
