// Hardware limit of the whole main job: client, cache misses, and a write quorum, with opaque bytes and no database.
// It has no TLS, no replicas and no row locks, and its nodes build no pages.
//   ledger_roofline node LISTEN_IP PORT DIRECTORY PAGE_FILE_MIB [NODES]   (a log node distributes its log to NODES)
//   ledger_roofline writer LISTEN_IP PORT APPEND_NODES READ_NODES   (each six append nodes in turn hold one segment)
//   ledger_roofline proxy LISTEN_IP PORT HOST:PORT         (carries many clients on a few connections to the writer)
//   ledger_roofline client HOST:PORT [NAME=VALUE...]       (the names are in RunClient)
// A list of nodes is HOST:PORT,HOST:PORT...
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <deque>
#include <map>
#include <mutex>
#include <random>
#include <ranges>
#include <string>
#include <thread>
#include <unordered_map>
#include <utility>
#include <vector>

constexpr size_t kBufferBytes = 4 << 20, kPageBytes = 8192;
constexpr int kRowsPerTransaction = 10, kSessionThreads = 3, kProxyThreads = 4, kMaxDiskReads = 256;

// Every request starts with the run's settings, so that one writer serves a whole series.
struct Settings {
  int misses, miss_rounds, miss_bytes, use_disk, read_nodes, log_nodes, redo_bytes, interval_us;
};
// One row change. Only a message with `is_last` causes a reply, as a Sync does.
struct Statement {
  Settings settings;
  int tag, is_last, is_commit, reply_count;
  char padding[52];
};
struct Reply {
  int tag, is_last;
  char padding[16];
};
struct Probe {
  int reply_bytes, use_disk;
  char key[32];
};

void Require(bool condition, const char* operation) {
  if (!condition) perror(operation), _exit(1);
}

long GetMicroseconds() {
  return std::chrono::duration_cast<std::chrono::microseconds>(std::chrono::steady_clock::now().time_since_epoch())
      .count();
}

int DisableNagle(int fd) {
  int on = 1;
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  return fd;
}

int OpenListener(const char* ip, int port) {
  int fd = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  sockaddr_in address{AF_INET, htons(port), {inet_addr(ip)}, {}};
  Require(!bind(fd, reinterpret_cast<sockaddr*>(&address), sizeof address) && !listen(fd, 4096), "listen");
  return fd;
}

int OpenConnection(const std::string& address) {
  addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM}, *info;
  size_t colon = address.find(':');
  Require(!getaddrinfo(address.substr(0, colon).c_str(), address.substr(colon + 1).c_str(), &hints, &info),
          "getaddrinfo");
  int fd = socket(AF_INET, SOCK_STREAM, 0);
  Require(!connect(fd, info->ai_addr, info->ai_addrlen), "connect");
  freeaddrinfo(info);
  return DisableNagle(fd);
}

std::vector<std::string> SplitAddresses(const std::string& list) {
  std::vector<std::string> addresses;
  for (auto address : std::views::split(list, ',')) addresses.emplace_back(address.begin(), address.end());
  return addresses;
}

bool SendZeros(int fd, size_t size) {
  static const std::vector<char> zeros(kBufferBytes);
  for (ssize_t sent; size > 0; size -= sent) {
    sent = send(fd, zeros.data(), std::min(size, kBufferBytes), MSG_NOSIGNAL);
    if (sent < 0) return false;
  }
  return true;
}

// A connection whose output is buffered, so that a slow peer delays only its own messages.
struct Stream {
  int fd;
  std::string output, input;
  void Append(const auto& message) { output.append(reinterpret_cast<const char*>(&message), sizeof message); }
  void Flush() {
    if (!output.empty() && fd >= 0)
      output.erase(0, std::max(0L, send(fd, output.data(), output.size(), MSG_DONTWAIT | MSG_NOSIGNAL)));
  }
  template <class Message>
  bool Read(auto handler) {
    char buffer[128 << 10];
    ssize_t size = read(fd, buffer, sizeof buffer);
    if (size <= 0) return close(std::exchange(fd, -1)), false;
    input.append(buffer, size);
    size_t offset = 0;
    for (Message message; offset + sizeof message <= input.size(); offset += sizeof message)
      memcpy(&message, &input[offset], sizeof message), handler(message);
    input.erase(0, offset);
    return true;
  }
};

class Poller {
 public:
  void Add(int fd, void* context) {
    epoll_event event{EPOLLIN, {context}};
    epoll_ctl(fd_, EPOLL_CTL_ADD, fd, &event);
  }
  void Dispatch(long timeout_us, auto handler) {
    epoll_event events[256];
    timespec timeout{0, std::clamp(timeout_us, 0L, 100'000L) * 1000};
    for (int i = 0, count = epoll_pwait2(fd_, events, 256, &timeout, nullptr); i < count; i++)
      handler(events[i].data.ptr);
  }

 private:
  int fd_ = epoll_create1(0);
};

// Storage node.

size_t page_file_bytes, wal_bytes;

// A log node stops acknowledging while this much is undistributed, so that the data nodes bound the rate.
constexpr long kMaxUndistributedBytes = 64 << 20;
constexpr std::chrono::milliseconds kDistributionInterval(50);
bool is_log_node;
std::atomic<long> undistributed_bytes;

// Gives each of `addresses` an equal share of the log, and waits for none of their acknowledgements.
[[noreturn]] void RunDistributionLoop(const std::vector<std::string>& addresses) {
  std::vector<int> sockets;
  for (const std::string& address : addresses)
    Require(send(sockets.emplace_back(OpenConnection(address)), "A", 1, MSG_NOSIGNAL) == 1, "send to a data node");
  for (auto deadline = std::chrono::steady_clock::now();;) {
    std::this_thread::sleep_until(deadline += kDistributionInterval);
    const long share_bytes = undistributed_bytes / std::ssize(sockets);
    for (int fd : sockets) {
      char acknowledgements[4096];
      recv(fd, acknowledgements, sizeof acknowledgements, MSG_DONTWAIT);
      Require(SendZeros(fd, share_bytes), "send to a data node");
      undistributed_bytes -= share_bytes;
    }
  }
}

void ServeAppends(int fd, int wal, char* buffer) {
  long durable_bytes = 0, offset = 0;
  for (ssize_t size; (size = read(fd, buffer, kBufferBytes)) > 0;) {
    long aligned_size = (size + 4095) & ~4095L;
    Require(pwrite(wal, buffer, aligned_size, offset) == aligned_size, "pwrite");
    offset = (offset + aligned_size) % wal_bytes;
    durable_bytes += size;
    if (is_log_node) undistributed_bytes += size;
    while (undistributed_bytes > kMaxUndistributedBytes) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    if (send(fd, &durable_bytes, 8, MSG_NOSIGNAL) != 8) return;
  }
}

void ServeProbes(int fd, int page_file, char* buffer) {
  aio_context_t context = 0;
  Require(!syscall(SYS_io_setup, kMaxDiskReads, &context), "io_setup");
  std::mt19937_64 random(GetMicroseconds());
  Probe probes[kMaxDiskReads];
  char* input = reinterpret_cast<char*>(probes);
  for (ssize_t size; (size = read(fd, input, sizeof probes)) > 0;) {
    if (size % sizeof(Probe)) size += recv(fd, input + size, sizeof(Probe) - size % sizeof(Probe), MSG_WAITALL);
    iocb reads[kMaxDiskReads] = {}, *pointers[kMaxDiskReads];
    io_event events[kMaxDiskReads];
    long read_count = 0, reply_bytes = 0;
    for (size_t i = 0; i < size / sizeof(Probe); i++) {
      reply_bytes += probes[i].reply_bytes;
      if (!probes[i].use_disk) continue;
      iocb* read = pointers[read_count] = &reads[read_count];
      read->aio_fildes = page_file, read->aio_nbytes = kPageBytes;
      read->aio_buf = reinterpret_cast<uintptr_t>(buffer + read_count++ * kPageBytes);
      read->aio_offset = random() % (page_file_bytes / kPageBytes) * kPageBytes;
    }
    if (read_count) {
      Require(syscall(SYS_io_submit, context, read_count, pointers) == read_count, "io_submit");
      Require(syscall(SYS_io_getevents, context, read_count, read_count, events, nullptr) == read_count,
              "io_getevents");
    }
    if (!SendZeros(fd, reply_bytes)) break;
  }
  syscall(SYS_io_destroy, context);
}

[[noreturn]] void RunNode(const char* ip, int port, const std::string& directory, size_t page_file_mib,
                          const std::vector<std::string>& data_nodes) {
  is_log_node = !data_nodes.empty();
  if (is_log_node) std::thread(RunDistributionLoop, data_nodes).detach();
  page_file_bytes = page_file_mib << 20;
  wal_bytes = page_file_bytes / 8;
  auto allocate_buffer = [] { return static_cast<char*>(memset(aligned_alloc(4096, kBufferBytes), 1, kBufferBytes)); };
  auto create_file = [&](const char* name, size_t size) {
    int fd = open((directory + name).c_str(), O_CREAT | O_RDWR | O_DIRECT | O_DSYNC, 0600);
    char* buffer = allocate_buffer();
    for (size_t offset = lseek(fd, 0, SEEK_END); offset < size; offset += kBufferBytes)
      Require(pwrite(fd, buffer, kBufferBytes, offset) > 0, "pwrite");
    return fd;
  };
  int wal = create_file("/wal", wal_bytes + kBufferBytes), page_file = create_file("/pages", page_file_bytes);
  for (int listener = OpenListener(ip, port);;) {
    std::thread([=, fd = DisableNagle(accept(listener, nullptr, nullptr))] {
      char kind = 0, *buffer = allocate_buffer();
      if (read(fd, &kind, 1) == 1) kind == 'A' ? ServeAppends(fd, wal, buffer) : ServeProbes(fd, page_file, buffer);
      free(buffer), close(fd);
    }).detach();
  }
}

// Writer: session threads, one thread for probes and one for the log.

struct Session : Stream {
  int thread_index;
};
struct Transaction : Statement {
  Session* session;
  int pending_probes = 0;
};

struct TransactionQueue {
  std::mutex mutex;
  std::vector<Transaction*> items;
  void Push(Transaction* item) {
    std::lock_guard lock(mutex);
    items.push_back(item);
  }
  std::vector<Transaction*> PopAll() {
    std::lock_guard lock(mutex);
    return std::move(items);
  }
};
TransactionQueue miss_queue, commit_queue, reply_queues[kSessionThreads];
int reply_events[kSessionThreads];

void WakeSessionThreads() {
  for (int event : reply_events) eventfd_write(event, 1);
}

// Queues the transaction for its next step. Returns whether that is its reply.
bool AdvanceTransaction(Transaction* transaction) {
  if (transaction->settings.misses) return miss_queue.Push(transaction), false;
  if (std::exchange(transaction->is_commit, 0)) return commit_queue.Push(transaction), false;
  return reply_queues[transaction->session->thread_index].Push(transaction), true;
}

struct Link : Stream {
  long sent_bytes = 0, received_bytes = 0;
  std::deque<std::pair<long, Transaction*>> pending;
};

std::deque<Link> OpenLinks(const std::vector<std::string>& addresses, char kind, Poller& poller) {
  std::deque<Link> links;
  for (const std::string& address : addresses) {
    Link& link = links.emplace_back(Stream{OpenConnection(address), std::string(1, kind), {}});
    poller.Add(link.fd, &link);
  }
  return links;
}

[[noreturn]] void RunProbeLoop(const std::vector<std::string>& addresses) {
  Poller poller;
  std::deque<Link> links = OpenLinks(addresses, 'P', poller);
  std::vector<char> buffer(kBufferBytes);
  std::mt19937 random(1);
  // Of the nodes with a copy of a random page, the one with the fewest probes in flight, so that slow nodes get few.
  auto choose_link = [&](int node_count) -> Link& {
    Link* best = &links[random() % node_count];
    for (int copy = 1; copy < 6; copy++)
      if (Link& link = links[random() % node_count]; link.pending.size() < best->pending.size()) best = &link;
    return *best;
  };
  for (long interval_us = 1000;;) {
    long deadline = GetMicroseconds() + interval_us;
    for (Transaction* transaction : miss_queue.PopAll()) {
      Settings& settings = transaction->settings;
      interval_us = settings.interval_us;
      transaction->pending_probes = settings.misses / settings.miss_rounds--;
      settings.misses -= transaction->pending_probes;
      for (int i = 0; i < transaction->pending_probes; i++) {
        Link& link = choose_link(settings.read_nodes);
        link.Append(Probe{settings.miss_bytes, settings.use_disk, {}});
        link.pending.emplace_back(link.sent_bytes += settings.miss_bytes, transaction);
      }
    }
    for (Link& link : links) link.Flush();
    do {
      bool has_replies = false;
      poller.Dispatch(deadline - GetMicroseconds(), [&](void* context) {
        Link& link = *static_cast<Link*>(context);
        ssize_t size = read(link.fd, buffer.data(), buffer.size());
        Require(size > 0, "read from a node");
        for (link.received_bytes += size; !link.pending.empty() && link.pending[0].first <= link.received_bytes;) {
          Transaction* transaction = link.pending[0].second;
          link.pending.pop_front();
          if (--transaction->pending_probes == 0) has_replies |= AdvanceTransaction(transaction);
        }
      });
      if (has_replies) WakeSessionThreads();
    } while (GetMicroseconds() < deadline);
  }
}

[[noreturn]] void RunLogLoop(const std::vector<std::string>& addresses) {
  struct Batch {
    std::vector<Transaction*> transactions;
    std::vector<long> end_offsets;
  };
  Poller poller;
  std::deque<Link> links = OpenLinks(addresses, 'A', poller);
  std::deque<Batch> batches;
  auto is_durable = [&](const Batch& batch) {
    for (size_t first = 0; first < batch.end_offsets.size(); first += 6) {
      int ack_count = 0;
      for (size_t i = first; i < first + 6; i++) ack_count += links[i].received_bytes >= batch.end_offsets[i];
      if (ack_count < 4) return false;
    }
    return true;
  };
  for (long interval_us = 1000;;) {
    long deadline = GetMicroseconds() + interval_us;
    if (Batch batch{commit_queue.PopAll(), {}}; !batch.transactions.empty()) {
      const Settings& settings = batch.transactions[0]->settings;
      interval_us = settings.interval_us;
      long size = 32 + batch.transactions.size() * kRowsPerTransaction * settings.redo_bytes * 6 / settings.log_nodes;
      for (int i = 0; i < settings.log_nodes; i++) {
        links[i].output.append(size, '\0');
        batch.end_offsets.push_back(links[i].sent_bytes += size);
      }
      batches.push_back(std::move(batch));
    }
    for (Link& link : links) link.Flush();
    do {
      poller.Dispatch(deadline - GetMicroseconds(), [&](void* context) {
        Link& link = *static_cast<Link*>(context);
        Require(link.Read<long>([&](long durable_bytes) { link.received_bytes = durable_bytes; }), "read from a node");
      });
      bool has_replies = false;
      for (; !batches.empty() && is_durable(batches[0]); batches.pop_front(), has_replies = true)
        for (Transaction* transaction : batches[0].transactions) AdvanceTransaction(transaction);
      if (has_replies) WakeSessionThreads();
    } while (GetMicroseconds() < deadline);
  }
}

[[noreturn]] void RunSessionLoop(Poller& poller, int thread_index) {
  for (std::vector<Session*> unflushed;;) {
    poller.Dispatch(unflushed.empty() ? 100'000 : 200, [&](void* context) {
      eventfd_t ignored;
      auto* session = static_cast<Session*>(context);
      if (!session) return static_cast<void>(eventfd_read(reply_events[thread_index], &ignored));
      session->Read<Statement>([&](const Statement& statement) {
        if (statement.is_last) AdvanceTransaction(new Transaction{statement, session});
      });
    });
    for (Transaction* transaction : reply_queues[thread_index].PopAll()) {
      if (transaction->session->output.empty()) unflushed.push_back(transaction->session);
      for (int i = transaction->reply_count; i > 0; i--)
        transaction->session->Append(Reply{transaction->tag, i == 1, {}});
      delete transaction;
    }
    std::erase_if(unflushed,
                  [](Session* session) { return session->Flush(), session->output.empty() || session->fd < 0; });
  }
}

[[noreturn]] void RunWriter(const char* ip, int port, const std::vector<std::string>& append_nodes,
                            const std::vector<std::string>& read_nodes) {
  static Poller pollers[kSessionThreads];
  for (int i = 0; i < kSessionThreads; i++) {
    pollers[i].Add(reply_events[i] = eventfd(0, EFD_NONBLOCK), nullptr);
    std::thread(RunSessionLoop, std::ref(pollers[i]), i).detach();
  }
  std::thread(RunProbeLoop, read_nodes).detach();
  std::thread(RunLogLoop, append_nodes).detach();
  for (int listener = OpenListener(ip, port), i = 0;; i = (i + 1) % kSessionThreads) {
    auto* session = new Session{{DisableNagle(accept(listener, nullptr, nullptr)), {}, {}}, i};
    pollers[i].Add(session->fd, session);
  }
}

// Proxy: each thread has one connection to the writer, and sends on it at most once in 500 microseconds.

[[noreturn]] void RunProxyLoop(Poller& poller, const std::string& address) {
  Stream upstream{OpenConnection(address), {}, {}};
  poller.Add(upstream.fd, &upstream);
  std::vector<Stream*> clients;
  std::unordered_map<Stream*, int> tags;
  for (long deadline = 0;;) {
    poller.Dispatch(upstream.output.empty() ? 100'000 : deadline - GetMicroseconds(), [&](void* context) {
      auto* stream = static_cast<Stream*>(context);
      if (stream == &upstream) {
        Require(upstream.Read<Reply>([&](const Reply& reply) {
          clients[reply.tag]->Append(reply);
          if (reply.is_last) clients[reply.tag]->Flush();
        }),
                "read from the writer");
        return;
      }
      auto [entry, is_new] = tags.try_emplace(stream, clients.size());
      if (is_new) clients.push_back(stream);
      stream->Read<Statement>(
          [&, tag = entry->second](Statement statement) { statement.tag = tag, upstream.Append(statement); });
    });
    if (!upstream.output.empty() && GetMicroseconds() >= deadline) upstream.Flush(), deadline = GetMicroseconds() + 500;
  }
}

[[noreturn]] void RunProxy(const char* ip, int port, const std::string& address) {
  static Poller pollers[kProxyThreads];
  for (Poller& poller : pollers) std::thread(RunProxyLoop, std::ref(poller), address).detach();
  for (int listener = OpenListener(ip, port), i = 0;; i = (i + 1) % kProxyThreads) {
    auto* client = new Stream{DisableNagle(accept(listener, nullptr, nullptr)), {}, {}};
    pollers[i].Add(client->fd, client);
  }
}

// Client. With a rate, latency counts from each transaction's scheduled start; without, the loop is closed.

void RunClient(const std::string& address, const std::vector<std::string>& arguments) {
  std::map<std::string, int> options = {
      {"rate", 0},          {"seconds", 8},      {"connections", 512}, {"depth", 1},
      {"threads", 4},       {"interactive", 0},  // one round trip for each of the ten row changes, with depth=1
      {"misses", 0},                             // per request, in `miss_rounds` consecutive round trips
      {"miss_rounds", 1},   {"miss_bytes", 250}, {"use_disk", 0},      {"read_nodes", 6},
      {"log_nodes", 6},     {"redo_bytes", 60},  // per row change per copy
      {"interval_us", 1000}};  // the writer sends each node at most one append and one probe message per interval
  for (const std::string& argument : arguments) {
    size_t equals = argument.find('=');
    options.at(argument.substr(0, equals)) = std::stoi(argument.substr(equals + 1));
    printf("%s ", argument.c_str());
  }
  Settings settings{options["misses"],     options["miss_rounds"], options["miss_bytes"], options["use_disk"],
                    options["read_nodes"], options["log_nodes"],   options["redo_bytes"], options["interval_us"]};
  const int thread_count = options["threads"], depth = options["depth"], seconds = options["seconds"],
            rate = options["rate"];
  const int statements_per_request = options["interactive"] ? 1 : kRowsPerTransaction;
  struct Connection : Stream {
    int sent_statements = 0, received_replies = 0;
    std::deque<long> start_times;
  };
  auto append_request = [&](Connection& connection) {
    for (int i = statements_per_request; i > 0; i--) {
      bool is_commit = ++connection.sent_statements % kRowsPerTransaction == 0;
      connection.Append(Statement{settings, 0, i == 1, is_commit, statements_per_request, {}});
    }
  };
  std::vector<Connection> connections(options["connections"]);
  {
    std::vector<std::jthread> connectors;
    connectors.reserve(32);
    for (size_t first = 0; first < 32; first++)
      connectors.emplace_back([&, first] {
        for (size_t i = first; i < connections.size(); i += 32) connections[i].fd = OpenConnection(address);
      });
  }
  const long start = GetMicroseconds(), measure_start = start + 1'000'000, end = measure_start + seconds * 1'000'000L;
  std::vector<std::vector<long>> latencies(thread_count);
  auto generate_load = [&](int thread_index) {
    Poller poller;
    std::deque<Connection*> free_slots;
    for (int slot = 0; slot < depth; slot++)
      for (size_t i = thread_index; i < connections.size(); i += thread_count) free_slots.push_back(&connections[i]);
    for (size_t i = thread_index; i < connections.size(); i += thread_count)
      poller.Add(connections[i].fd, &connections[i]);
    const double gap_us = rate ? 1e6 * kRowsPerTransaction * thread_count / rate : 0;
    double next_start = start;
    for (long now; (now = GetMicroseconds()) < end;) {
      std::vector<Connection*> written;
      for (; !free_slots.empty() && next_start <= now; next_start += gap_us, free_slots.pop_front()) {
        written.push_back(free_slots[0]);
        written.back()->start_times.push_back(rate ? next_start : now);
        append_request(*written.back());
      }
      for (Connection* connection : written)
        while (!connection->output.empty() && connection->fd >= 0) connection->Flush();
      poller.Dispatch(free_slots.empty() ? 1000 : std::max<long>(200, next_start - now), [&](void* context) {
        Connection& connection = *static_cast<Connection*>(context);
        Require(connection.Read<Reply>([&](const Reply& reply) {
          if (++connection.received_replies % kRowsPerTransaction) {
            if (reply.is_last) append_request(connection), connection.Flush();
            return;
          }
          long completion_time = GetMicroseconds();
          if (completion_time >= measure_start)
            latencies[thread_index].push_back(completion_time - connection.start_times[0]);
          connection.start_times.pop_front();
          free_slots.push_back(&connection);
        }),
                "read from the writer");
      });
    }
  };
  {
    std::vector<std::jthread> threads;
    threads.reserve(thread_count);
    for (int i = 0; i < thread_count; i++) threads.emplace_back(generate_load, i);
  }
  std::vector<long> all;
  for (const auto& part : latencies) all.insert(all.end(), part.begin(), part.end());
  Require(!all.empty(), "no transaction completed");
  std::sort(all.begin(), all.end());
  printf("row_changes_per_s=%zu p50_ms=%.1f p99_ms=%.1f\n", all.size() * kRowsPerTransaction / seconds,
         all[all.size() / 2] / 1e3, all[all.size() * 99 / 100] / 1e3);
}

int main(int argc, char** argv) {
  const std::string role = argc > 1 ? argv[1] : "";
  if (role == "node" && (argc == 6 || argc == 7))
    RunNode(argv[2], atoi(argv[3]), argv[4], atoi(argv[5]), SplitAddresses(argc == 7 ? argv[6] : ""));
  if (role == "writer" && argc == 6)
    RunWriter(argv[2], atoi(argv[3]), SplitAddresses(argv[4]), SplitAddresses(argv[5]));
  if (role == "proxy" && argc == 5) RunProxy(argv[2], atoi(argv[3]), argv[4]);
  if (role != "client" || argc < 3) return fputs("usage: see the top of ledger_roofline.cc\n", stderr), 2;
  RunClient(argv[2], {argv + 3, argv + argc});
}
