// Hardware limit of the writer's fan-out: paced opaque bytes to many sinks of quorum_roofline.cc.
//   g++ -std=c++20 -O2 -pthread fanout_roofline.cc -o fanout_roofline
//   fanout_roofline MB_PER_S_PER_COPY SECONDS BATCH_MICROSECONDS SEGMENTS REPLICAS HOST:PORT...
// The first REPLICAS addresses each receive one copy, and do not vote. The others, listed site by site, share six
// copies equally. A batch is complete when each of SEGMENTS random 2+2+2 placements has four acknowledgements.
#include <fcntl.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <random>
#include <string>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
constexpr size_t kThreadCount = 4;
constexpr auto kDrainTimeout = std::chrono::seconds(3);
constexpr float kUnacknowledgedMilliseconds = 1e6;

struct Schedule {
  Clock::time_point start_time;
  std::chrono::microseconds batch_interval;
  long batch_count;
};

struct Sink {
  int socket_descriptor;
  long batch_bytes;
  long sent_bytes = 0;
  long acknowledged_batch_count = 0;
  std::vector<float> latencies_ms;
};

int ConnectToSink(const std::string& address) {
  const size_t colon = address.find(':');
  addrinfo hints{};
  hints.ai_family = AF_INET;
  hints.ai_socktype = SOCK_STREAM;
  addrinfo* resolved = nullptr;
  const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
  if (getaddrinfo(address.substr(0, colon).c_str(), address.c_str() + colon + 1, &hints, &resolved) != 0 ||
      connect(descriptor, resolved->ai_addr, resolved->ai_addrlen) != 0) {
    fprintf(stderr, "cannot connect to %s\n", address.c_str());
    exit(1);
  }
  freeaddrinfo(resolved);
  const int enabled = 1;
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
  return descriptor;
}

// Never blocks on one sink: what its socket does not take is sent with the next batch.
void SendBatches(const Schedule& schedule, const std::vector<Sink*>& sinks) {
  const std::vector<char> payload(4 << 20, 7);
  for (long batch = 0; batch < schedule.batch_count + kDrainTimeout / schedule.batch_interval / 10; ++batch) {
    std::this_thread::sleep_until(schedule.start_time + batch * schedule.batch_interval);
    batch = std::max(batch, (Clock::now() - schedule.start_time) / schedule.batch_interval);
    for (Sink* sink : sinks) {
      const long due_bytes = std::min(batch + 1, schedule.batch_count) * sink->batch_bytes - sink->sent_bytes;
      if (due_bytes == 0) continue;
      const size_t size = std::min<size_t>(due_bytes, payload.size());
      sink->sent_bytes += std::max(0L, send(sink->socket_descriptor, payload.data(), size, MSG_DONTWAIT));
    }
  }
}

void ReceiveAcknowledgements(const Schedule& schedule, const std::vector<Sink*>& sinks) {
  const int poller = epoll_create1(0);
  for (Sink* sink : sinks) {
    epoll_event event{.events = EPOLLIN, .data = {.ptr = sink}};
    epoll_ctl(poller, EPOLL_CTL_ADD, sink->socket_descriptor, &event);
  }
  std::array<epoll_event, 256> events;
  std::array<long, 512> durable_byte_counts;
  size_t finished_count = 0;
  const auto deadline = schedule.start_time + schedule.batch_count * schedule.batch_interval + kDrainTimeout;
  while (finished_count < sinks.size() && Clock::now() < deadline) {
    const int event_count = epoll_wait(poller, events.data(), events.size(), 100);
    for (int index = 0; index < event_count; ++index) {
      Sink& sink = *static_cast<Sink*>(events[index].data.ptr);
      const ssize_t size = read(sink.socket_descriptor, durable_byte_counts.data(), sizeof durable_byte_counts);
      if (size <= 0 || size % sizeof(long) != 0) abort();
      const auto elapsed = Clock::now() - schedule.start_time;
      const long durable_batch_count = durable_byte_counts[size / sizeof(long) - 1] / sink.batch_bytes;
      for (long& batch = sink.acknowledged_batch_count; batch < durable_batch_count; ++batch) {
        sink.latencies_ms[batch] =
            std::chrono::duration<float, std::milli>(elapsed - batch * schedule.batch_interval).count();
      }
      if (durable_batch_count == schedule.batch_count) ++finished_count;
    }
  }
}

std::vector<float> ComputeQuorumLatencies(const std::vector<Sink>& sinks, size_t replica_count, int segment_count) {
  const size_t site_size = (sinks.size() - replica_count) / 3;
  std::mt19937 random;
  std::vector<float> latencies_ms(sinks.front().latencies_ms.size());
  for (int segment = 0; segment < segment_count; ++segment) {
    std::array<const Sink*, 6> copies;
    for (size_t site = 0; site < 3; ++site) {
      const size_t first_index = random() % site_size;
      const size_t second_index = (first_index + 1 + random() % (site_size - 1)) % site_size;
      copies[2 * site] = &sinks[replica_count + site * site_size + first_index];
      copies[2 * site + 1] = &sinks[replica_count + site * site_size + second_index];
    }
    for (size_t batch = 0; batch < latencies_ms.size(); ++batch) {
      std::array<float, 6> copy_latencies;
      std::ranges::transform(copies, copy_latencies.begin(), [&](auto* sink) { return sink->latencies_ms[batch]; });
      std::ranges::sort(copy_latencies);
      latencies_ms[batch] = std::max(latencies_ms[batch], copy_latencies[3]);
    }
  }
  std::ranges::sort(latencies_ms);
  return latencies_ms;
}

}  // namespace

int main(int argc, char** argv) {
  const size_t replica_count = argc > 5 ? atoi(argv[5]) : 0;
  if (argc < 12 + static_cast<int>(replica_count)) {
    fputs("usage: fanout_roofline MB_PER_S_PER_COPY SECONDS BATCH_MICROSECONDS SEGMENTS REPLICAS HOST:PORT...\n",
          stderr);
    return 2;
  }
  const double mb_per_s = atof(argv[1]);
  const std::chrono::microseconds batch_interval(atoi(argv[3]));
  const long batch_count = std::chrono::seconds(atoi(argv[2])) / batch_interval;
  const long copy_bytes = static_cast<long>(mb_per_s * static_cast<double>(batch_interval.count()));

  std::vector<Sink> sinks(argc - 6);
  std::array<std::vector<Sink*>, kThreadCount> shards;
  for (size_t index = 0; index < sinks.size(); ++index) {
    sinks[index].socket_descriptor = ConnectToSink(argv[6 + index]);
    sinks[index].batch_bytes = index < replica_count ? copy_bytes : 6 * copy_bytes / (sinks.size() - replica_count);
    sinks[index].latencies_ms.assign(batch_count, kUnacknowledgedMilliseconds);
    shards[index % kThreadCount].push_back(&sinks[index]);
  }
  const Schedule schedule{Clock::now() + std::chrono::milliseconds(300), batch_interval, batch_count};
  std::vector<std::jthread> threads;
  for (const std::vector<Sink*>& shard : shards) {
    threads.emplace_back([&] { SendBatches(schedule, shard); });
    threads.emplace_back([&] { ReceiveAcknowledgements(schedule, shard); });
  }
  threads.clear();

  const std::vector<float> latencies_ms = ComputeQuorumLatencies(sinks, replica_count, atoi(argv[4]));
  printf("mb_per_s_per_copy=%.0f batch_us=%ld sinks=%zu replicas=%zu p50_ms=%.2f p99_ms=%.2f max_ms=%.1f\n", mb_per_s,
         batch_interval.count(), sinks.size() - replica_count, replica_count, latencies_ms[batch_count / 2],
         latencies_ms[batch_count * 99 / 100], latencies_ms.back());
}
