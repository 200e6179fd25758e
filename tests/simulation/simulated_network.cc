#include "simulation/simulated_network.h"

#include <algorithm>
#include <deque>
#include <optional>

#include "runtime/check.h"
#include "runtime/connect_error.h"
#include "runtime/fiber.h"
#include "runtime/synchronization.h"

namespace hexad::simulation {
namespace {

constexpr Duration kSynRetransmissionPeriod = 1s;
constexpr size_t kLimitedPacketBytes = 1500;

}  // namespace

// One end of a connection.
struct SimulatedNetwork::Socket {
  struct Segment {
    Duration arrival_time;
    // 0 for the end of the stream.
    size_t size;
    bool has_link_reservation = false;
  };

  void Fail(const char* reason) {
    if (error == nullptr) {
      error = reason;
    }
    NotifyWaiters();
  }

  void NotifyWaiters() {
    readable.NotifyAll();
    writable.NotifyAll();
  }

  [[nodiscard]] size_t GetUnreadBytes() const { return output.size() - read_offset; }

  uint64_t id;
  const Host* host;
  const Host* peer_host;
  std::string peer_address;
  std::weak_ptr<Socket> peer;

  // Bytes written to this socket. Those before `read_offset` were read, and those before `delivered_offset` arrived.
  std::string output;
  size_t read_offset = 0;
  size_t delivered_offset = 0;
  std::deque<Segment> segments;
  bool is_delivery_scheduled = false;

  bool is_closed = false;
  bool has_received_end = false;
  const char* error = nullptr;
  std::optional<Duration> interruption_time;
  ConditionVariable readable;
  ConditionVariable writable;
};

struct SimulatedNetwork::Handshake {
  // Those that have yet to spend CPU time on it. Cleared when the client gives up.
  std::deque<const Host*> hosts;
  ConditionVariable finished;
};

class SimulatedNetwork::SocketStream : public Stream {
 public:
  SocketStream(SimulatedNetwork& network, SocketPointer socket)
      : network_(network), socket_(std::move(socket)), peer_(socket_->peer.lock()) {}
  ~SocketStream() override { network_.CloseSocket(socket_); }

  absl::StatusOr<size_t> Read(std::span<char> buffer, TimePoint deadline) override {
    const PendingCall call(*this);
    while (socket_->error == nullptr && peer_->read_offset == peer_->delivered_offset) {
      if (socket_->has_received_end) {
        return absl::UnavailableError("connection closed by peer");
      }
      if (!socket_->readable.Wait(deadline)) {
        return absl::DeadlineExceededError("read timed out");
      }
    }
    if (socket_->error != nullptr) {
      return absl::UnavailableError(socket_->error);
    }
    size_t size = std::min(buffer.size(), peer_->delivered_offset - peer_->read_offset);
    if (Random& random = network_.scheduler_.GetRandom();
        random.DrawBoolean(network_.options_.short_read_probability)) {
      size = 1 + random.DrawIndex(size);
    }
    peer_->read_offset += peer_->output.copy(buffer.data(), size, peer_->read_offset);
    if (peer_->read_offset >= peer_->GetUnreadBytes()) {
      peer_->output.erase(0, peer_->read_offset);
      peer_->delivered_offset -= std::exchange(peer_->read_offset, 0);
    }
    peer_->writable.NotifyAll();
    return size;
  }

  absl::Status Write(std::string_view data, TimePoint deadline) override {
    const PendingCall call(*this);
    while (socket_->error == nullptr) {
      if (data.empty()) {
        return absl::OkStatus();
      }
      const size_t capacity = network_.options_.socket_buffer_bytes;
      if (socket_->has_received_end) {
        return absl::UnavailableError("broken pipe");
      }
      if (socket_->GetUnreadBytes() < capacity) {
        const std::string_view part = data.substr(0, capacity - socket_->GetUnreadBytes());
        network_.SendSegment(socket_, part);
        data.remove_prefix(part.size());
      } else if (!socket_->writable.Wait(deadline)) {
        network_.CloseSocket(socket_);
        return absl::DeadlineExceededError("write timed out");
      }
    }
    return absl::UnavailableError(socket_->error);
  }

  void Close() override {
    const PendingCall call(*this);
    network_.CloseSocket(socket_);
  }

  absl::StatusOr<std::string> AcceptTls(TimePoint /*deadline*/) override {
    return absl::UnimplementedError("the simulated network has no TLS");
  }

  [[nodiscard]] bool IsClosedByPeer() const override { return socket_->has_received_end || socket_->error != nullptr; }
  [[nodiscard]] std::string GetPeerAddress() const override { return socket_->peer_address; }

 private:
  // Checks that the stream changes loops only while no call is pending.
  struct PendingCall {
    explicit PendingCall(SocketStream& called_stream) : stream(called_stream) {
      const EventLoop* const previous_loop = std::exchange(stream.loop_, EventLoop::GetCurrent());
      HEXAD_CHECK(stream.pending_call_count_ == 0 || previous_loop == stream.loop_, "a stream was used from two loops");
      ++stream.pending_call_count_;
    }
    ~PendingCall() { --stream.pending_call_count_; }

    SocketStream& stream;
  };

  SimulatedNetwork& network_;
  SocketPointer socket_;
  SocketPointer peer_;
  EventLoop* loop_ = nullptr;
  int pending_call_count_ = 0;
};

struct SimulatedNetwork::Port {
  const Host* host;
  std::deque<std::unique_ptr<Stream>> backlog;
  ConditionVariable acceptable;
};

class SimulatedNetwork::PortListener : public Listener {
 public:
  PortListener(SimulatedNetwork& network, std::string address)
      : network_(network), address_(std::move(address)), port_(network.ports_.at(address_)) {}

  ~PortListener() override {
    if (const auto entry = network_.ports_.find(address_); entry != network_.ports_.end() && entry->second == port_) {
      network_.ports_.erase(entry);
    }
  }

  absl::StatusOr<std::unique_ptr<Stream>> Accept() override {
    while (port_->backlog.empty()) {
      port_->acceptable.Wait();
    }
    std::unique_ptr<Stream> stream = std::move(port_->backlog.front());
    port_->backlog.pop_front();
    return stream;
  }

 private:
  SimulatedNetwork& network_;
  std::string address_;
  std::shared_ptr<Port> port_;
};

class SimulatedNetwork::Interface : public Network {
 public:
  Interface(SimulatedNetwork& network, const Host& host) : network_(network), host_(host) {}

  absl::StatusOr<std::unique_ptr<Listener>> Listen(const std::string& address, Security /*security*/) override {
    return network_.Listen(host_, address);
  }
  absl::StatusOr<std::unique_ptr<Stream>> Connect(const std::string& address, TimePoint deadline) override {
    const ConnectObserver& observer = network_.connect_observer_;
    if (observer) observer(host_, address, /*is_start=*/true);
    absl::StatusOr<std::unique_ptr<Stream>> stream = network_.Connect(host_, address, deadline);
    if (observer) observer(host_, address, /*is_start=*/false);
    return stream;
  }

 private:
  SimulatedNetwork& network_;
  const Host& host_;
};

std::unique_ptr<Network> SimulatedNetwork::CreateInterface(const Host& host) {
  return std::make_unique<Interface>(*this, host);
}

absl::StatusOr<std::unique_ptr<Listener>> SimulatedNetwork::Listen(const Host& host, const std::string& address) {
  if (ports_.contains(address)) {
    return MakeError(absl::StatusCode::kUnavailable, "cannot listen on {}: Address already in use", address);
  }
  (ports_[address] = std::make_shared<Port>())->host = &host;
  hosts_[address] = &host;
  return std::make_unique<PortListener>(*this, address);
}

absl::StatusOr<std::unique_ptr<Stream>> SimulatedNetwork::Connect(const Host& host, const std::string& address,
                                                                  TimePoint deadline) {
  auto entry = hosts_.find(address);
  if (entry == hosts_.end()) {
    entry = hosts_.find(address.substr(0, address.rfind(':')));
  }
  // An unknown address is refused by the caller's own host.
  const Host& peer_host = entry != hosts_.end() ? *entry->second : host;
  for (Duration delay = 2 * DrawLatency(host, peer_host);; delay = kSynRetransmissionPeriod) {
    if (GetTime() + delay > deadline) {
      SleepUntil(deadline);
      return MakeError(absl::StatusCode::kDeadlineExceeded, "cannot connect to {}: timed out", address);
    }
    Sleep(delay);
    if (IsLinkOpen(host, peer_host) && IsLinkOpen(peer_host, host)) {
      break;
    }
  }
  if (ports_.contains(address) && !CompleteHandshake(host, peer_host, deadline)) {
    return MarkConnectError(absl::DeadlineExceededError("TLS handshake timed out"), ConnectError::kHandshakeTimeout);
  }
  const auto port = ports_.find(address);
  if (port == ports_.end()) {
    return MarkConnectError(
        MakeError(absl::StatusCode::kUnavailable, "cannot connect to {}: Connection refused", address),
        ConnectError::kRefused);
  }
  const auto create_socket = [&](const Host& local, const Host& remote, std::string remote_address) {
    const SocketPointer socket = sockets_[++last_socket_id_] = std::make_shared<Socket>();
    socket->id = last_socket_id_;
    socket->host = &local;
    socket->peer_host = &remote;
    socket->peer_address = std::move(remote_address);
    return socket;
  };
  const SocketPointer client = create_socket(host, peer_host, address);
  const SocketPointer server = create_socket(peer_host, host, fmt::format("{}:{}", host.name, client->id));
  client->peer = server;
  server->peer = client;
  port->second->backlog.push_back(std::make_unique<SocketStream>(*this, server));
  port->second->acceptable.NotifyOne();
  return std::make_unique<SocketStream>(*this, client);
}

bool SimulatedNetwork::CompleteHandshake(const Host& host, const Host& peer_host, TimePoint deadline) {
  if (host.processor == nullptr && peer_host.processor == nullptr) return true;
  const auto handshake = std::make_shared<Handshake>();
  for (const Host* side : {&host, &peer_host}) {
    if (side->processor != nullptr) handshake->hosts.push_back(side);
  }
  QueueHandshake(handshake);
  const bool is_complete = handshake->finished.Wait(deadline);
  handshake->hosts.clear();
  return is_complete;
}

void SimulatedNetwork::QueueHandshake(const std::shared_ptr<Handshake>& handshake) {
  if (handshake->hosts.empty()) return handshake->finished.NotifyAll();
  const Host& host = *handshake->hosts.front();
  handshakes_[&host].push_back(handshake);
  if (handshakes_[&host].size() == 1) RunNextHandshake(host);
}

void SimulatedNetwork::RunNextHandshake(const Host& host) {
  std::deque<std::shared_ptr<Handshake>>& queue = handshakes_[&host];
  while (!queue.empty() && queue.front()->hosts.empty()) queue.pop_front();
  if (queue.empty()) return;
  const Duration end_time = host.processor->ReserveTime(scheduler_.GetTime(), host.processor->handshake_time);
  scheduler_.ScheduleAt(end_time, [this, &host, &queue] {
    const std::shared_ptr<Handshake> handshake = std::move(queue.front());
    queue.pop_front();
    RunNextHandshake(host);
    if (!handshake->hosts.empty()) handshake->hosts.pop_front();
    QueueHandshake(handshake);
  });
}

Duration SimulatedNetwork::DrawLatency(const Host& source, const Host& destination) {
  const LatencyModel& model =
      source.site == destination.site ? options_.intra_site_latency : options_.inter_site_latency;
  return model.DrawLatency(scheduler_.GetRandom());
}

void SimulatedNetwork::LimitBandwidth(const std::vector<const Host*>& hosts, uint64_t bytes_per_second) {
  const auto link = std::make_shared<LimitedLink>(LimitedLink{bytes_per_second});
  for (const Host* host : hosts) limited_links_[host] = link;
}

SimulatedNetwork::LimitedLink* SimulatedNetwork::FindLimitedLink(const Host& source, const Host& destination) const {
  const auto link = limited_links_.find(&destination);
  if (link == limited_links_.end() || link->second->bytes_per_second == 0) return nullptr;
  const auto source_link = limited_links_.find(&source);
  return source_link != limited_links_.end() && source_link->second == link->second ? nullptr : link->second.get();
}

void SimulatedNetwork::SendSegment(const SocketPointer& socket, std::string_view data) {
  sent_bytes_ += data.size();
  socket->output.append(data);
  socket->segments.push_back({scheduler_.GetTime() + DrawLatency(*socket->host, *socket->peer_host), data.size()});
  if (!socket->is_delivery_scheduled) {
    DeliverSegments(socket);
  }
}

void SimulatedNetwork::DeliverSegments(const SocketPointer& socket) {
  socket->is_delivery_scheduled = false;
  if (!IsLinkOpen(*socket->host, *socket->peer_host)) {
    return;
  }
  const SocketPointer peer = socket->peer.lock();
  for (; !socket->segments.empty(); socket->segments.pop_front()) {
    // A socket reserves the link for one packet at a time, so sockets take turns.
    LimitedLink* link = FindLimitedLink(*socket->host, *socket->peer_host);
    if (link != nullptr && !socket->segments.front().has_link_reservation) {
      if (Socket::Segment& whole = socket->segments.front(); whole.size > kLimitedPacketBytes) {
        whole.size -= kLimitedPacketBytes;
        socket->segments.push_front({whole.arrival_time, kLimitedPacketBytes});
      }
      Socket::Segment& packet = socket->segments.front();
      link->total_bytes += packet.size;
      link->free_time = std::max(link->free_time, scheduler_.GetTime()) +
                        Duration(packet.size * Duration(1s).count() / link->bytes_per_second);
      packet.arrival_time = std::max(packet.arrival_time, link->free_time);
      packet.has_link_reservation = true;
    }
    const Socket::Segment& segment = socket->segments.front();
    if (segment.arrival_time > scheduler_.GetTime()) {
      socket->is_delivery_scheduled = true;
      scheduler_.ScheduleAt(segment.arrival_time, [this, socket] { DeliverSegments(socket); });
      return;
    }
    if (const auto limit = max_packet_bytes_.find({socket->host, socket->peer_host});
        limit != max_packet_bytes_.end() && segment.size > limit->second) {
      return;
    }
    socket->delivered_offset += segment.size;
    if (peer != nullptr && !peer->is_closed) {
      peer->has_received_end = segment.size == 0;
      peer->NotifyWaiters();
    } else if (!sockets_.contains(peer != nullptr ? peer->id : 0) && !socket->has_received_end &&
               IsLinkOpen(*socket->peer_host, *socket->host)) {
      // The peer's host has rebooted, and answers with a reset.
      socket->Fail("connection reset by peer");
    }
  }
  if (socket->is_closed) {
    sockets_.erase(socket->id);
  }
}

void SimulatedNetwork::CloseSocket(const SocketPointer& socket) {
  if (!std::exchange(socket->is_closed, true)) {
    socket->Fail("connection closed");
    SendSegment(socket, {});
  }
}

std::vector<SimulatedNetwork::SocketPointer> SimulatedNetwork::ListSockets(const Host* host) const {
  std::vector<SocketPointer> sockets;
  for (const auto& [id, socket] : sockets_) {
    if (host == nullptr || socket->host == host) {
      sockets.push_back(socket);
    }
  }
  return sockets;
}

void SimulatedNetwork::CloseSockets(const Host& host) {
  for (const SocketPointer& socket : ListSockets(&host)) {
    if (host.is_powered) {
      CloseSocket(socket);
    } else {
      socket->is_closed = true;
      socket->segments.clear();
      sockets_.erase(socket->id);
    }
  }
  std::erase_if(ports_, [&](const auto& entry) { return entry.second->host == &host; });
}

void SimulatedNetwork::ResetConnections(const Host& host, double probability) {
  for (const SocketPointer& socket : ListSockets(&host)) {
    if (!socket->is_closed && scheduler_.GetRandom().DrawBoolean(probability)) {
      socket->segments.clear();
      socket->Fail("connection reset by peer");
      CloseSocket(socket);
    }
  }
}

bool SimulatedNetwork::IsLinkOpen(const Host& source, const Host& destination) const {
  return source.is_powered && destination.is_powered &&
         (block_counts_.empty() || !block_counts_.contains({&source, &destination}));
}

void SimulatedNetwork::BlockLink(const Host& source, const Host& destination) {
  ++block_counts_[{&source, &destination}];
  HandleLinkChange();
}

void SimulatedNetwork::UnblockLink(const Host& source, const Host& destination) {
  if (const auto entry = block_counts_.find({&source, &destination});
      entry != block_counts_.end() && --entry->second == 0) {
    block_counts_.erase(entry);
    HandleLinkChange();
  }
}

void SimulatedNetwork::UnblockAllLinks() {
  block_counts_.clear();
  max_packet_bytes_.clear();
  HandleLinkChange();
}

void SimulatedNetwork::HandleLinkChange() {
  if (std::exchange(is_link_check_scheduled_, true)) {
    return;
  }
  // Deferred, so that a partition of many links scans the sockets once.
  scheduler_.ScheduleAfter({}, [this] {
    is_link_check_scheduled_ = false;
    for (const SocketPointer& socket : ListSockets(nullptr)) {
      const bool can_send = IsLinkOpen(*socket->host, *socket->peer_host);
      if (can_send && !socket->segments.empty() && !std::exchange(socket->is_delivery_scheduled, true)) {
        scheduler_.ScheduleAfter(scheduler_.GetRandom().DrawDuration({}, options_.max_retransmission_delay),
                                 [this, socket] { DeliverSegments(socket); });
      }
      const SocketPointer peer = socket->peer.lock();
      if (can_send && IsLinkOpen(*socket->peer_host, *socket->host) && peer != nullptr && sockets_.contains(peer->id)) {
        socket->interruption_time.reset();
      } else if (!socket->interruption_time && !socket->is_closed && !socket->has_received_end) {
        socket->interruption_time = scheduler_.GetTime();
        scheduler_.ScheduleAfter(options_.user_timeout, [this, socket, start_time = scheduler_.GetTime()] {
          if (socket->interruption_time == start_time && !socket->is_closed) {
            socket->segments.clear();
            socket->Fail("connection timed out");
            CloseSocket(socket);
          }
        });
      }
    }
  });
}

}  // namespace hexad::simulation
