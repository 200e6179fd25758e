// The workload from which cmake/profile_guided.cmake takes its profile: the front end, the SQL layer and the engine on
// an in-memory volume. It runs in the simulator, so it needs no port or file, and does not depend on the machine's
// speed.
//
// A branch that never runs here is compiled as unlikely, so every common kind of load has a part.

#include <algorithm>
#include <deque>
#include <vector>

#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/check.h"
#include "server/proxy_service.h"
#include "simulation/simulator.h"
#include "unit/server/test_client.h"

namespace hexad::server {
namespace {

constexpr const char* kPeerAddress = "test:5433";
constexpr int64_t kAccountCount = 50'000;
constexpr int64_t kHotAccountCount = 20;
constexpr size_t kClientCount = 16;
constexpr size_t kRetainedTransferCount = 20;
constexpr Duration kReplyTimeout = 1min;
constexpr size_t kErrorReplyBytes = std::string_view("E:XX000 Z:I").size();

struct Phase {
  size_t cache_bytes;
  int transaction_count_per_client;
};

// One connection, which runs transfers and reads in the ways of several drivers.
class TrainingClient {
 public:
  TrainingClient(std::unique_ptr<Stream> stream, simulation::Random& random, sql::Format format)
      : client_(std::move(stream)), random_(random), format_(format) {
    HEXAD_CHECK(client_.LogIn() == "K Z:I");
  }

  void RunRequest(std::string_view request) {
    client_.Send(request);
    const std::string reply = client_.ReadReply(kReplyTimeout);
    // An error is the last message before ReadyForQuery.
    const std::string_view end =
        std::string_view(reply).substr(reply.size() - std::min(reply.size(), kErrorReplyBytes));
    HEXAD_CHECK(!end.starts_with("E:") && (end.ends_with("Z:I") || end.ends_with("Z:T")), "a reply ended with {}", end);
  }
  void RunQuery(std::string_view text) { RunRequest(EncodeQuery(text)); }

  void RunTransactions(int transaction_count) {
    RunRequest(EncodeParse("begin", "BEGIN") + EncodeParse("commit", "COMMIT") +
               EncodeParse("read", "SELECT balance, holder FROM accounts WHERE id = $1") +
               EncodeParse("update", "UPDATE accounts SET balance = balance + $2 WHERE id = $1") +
               EncodeParse("insert", "INSERT INTO entries VALUES ($1, $2, $3, $4, $5)") +
               EncodeParse("delete", "DELETE FROM entries WHERE account_id = $1 AND transfer_id = $2") + EncodeSync());
    for (int index = 0; index < transaction_count; ++index) {
      const bool is_pipelined = index % 4 != 0;
      if (transfers_.size() > kRetainedTransferCount && index % 3 == 0) {
        RunStatements(ListDeletions(), is_pipelined);
      } else {
        RunStatements(ListTransferStatements(), is_pipelined);
      }
      RunRequest(EncodeExecution("read", {DrawAccountId()}) + EncodeSync());
      if (index % 8 == 0) RunUnpreparedStatements();
    }
  }

 private:
  struct Transfer {
    int64_t id;
    std::vector<int64_t> account_ids;
  };

  int64_t DrawAccountId() {
    return random_.DrawInteger(1, random_.DrawBoolean(0.1) ? kHotAccountCount : kAccountCount);
  }

  // Bind, Describe and Execute, as libpq sends them. `text` is one more parameter, unless it is empty.
  [[nodiscard]] std::string EncodeExecution(std::string_view statement, std::initializer_list<int64_t> integers = {},
                                            std::string_view text = {}) const {
    std::string payload = '\0' + std::string(statement) + '\0';
    const auto append_formats = [&] {
      sql::AppendBigEndian<uint16_t>(1, payload);
      sql::AppendBigEndian(static_cast<uint16_t>(format_), payload);
    };
    append_formats();
    sql::AppendBigEndian<uint16_t>(integers.size() + (text.empty() ? 0 : 1), payload);
    for (const int64_t integer : integers) {
      std::string value = format_ == sql::Format::kText ? std::to_string(integer) : "";
      if (value.empty()) sql::AppendBigEndian(integer, value);
      payload += EncodeInteger32(value.size()) + value;
    }
    if (!text.empty()) payload += EncodeInteger32(text.size()).append(text);
    append_formats();
    return EncodeMessage('B', payload) + EncodeTargetMessage('D', 'P', "") + EncodeExecute();
  }

  // Accounts are locked in ascending order, so there is no deadlock.
  std::vector<std::string> ListTransferStatements() {
    Transfer& transfer = transfers_.emplace_back(Transfer{static_cast<int64_t>(random_.DrawBits() >> 16), {}});
    std::vector<int64_t>& account_ids = transfer.account_ids;
    account_ids.resize(random_.DrawInteger(2, 9));
    std::ranges::generate(account_ids, [this] { return DrawAccountId(); });
    std::ranges::sort(account_ids);
    account_ids.erase(std::ranges::unique(account_ids).begin(), account_ids.end());
    std::vector<std::string> statements;
    for (const int64_t account_id : account_ids) {
      const int64_t amount = random_.DrawInteger(-100'000, 100'000);
      const std::string memo(random_.DrawInteger(5, 60), static_cast<char>(random_.DrawInteger('a', 'z')));
      statements.push_back(EncodeExecution("update", {account_id, amount}));
      statements.push_back(EncodeExecution("insert", {account_id, transfer.id, amount, transfer.id * 9973}, memo));
    }
    return statements;
  }

  std::vector<std::string> ListDeletions() {
    const Transfer transfer = std::move(transfers_.front());
    transfers_.pop_front();
    std::vector<std::string> statements(transfer.account_ids.size());
    std::ranges::transform(transfer.account_ids, statements.begin(),
                           [&](int64_t account_id) { return EncodeExecution("delete", {account_id, transfer.id}); });
    return statements;
  }

  // As one transaction.
  void RunStatements(std::vector<std::string> statements, bool is_pipelined) {
    statements.insert(statements.begin(), EncodeExecution("begin"));
    statements.push_back(EncodeExecution("commit"));
    if (is_pipelined) return RunRequest(fmt::format("{}{}", fmt::join(statements, ""), EncodeSync()));
    for (const std::string& statement : statements) RunRequest(statement + EncodeSync());
  }

  void RunUnpreparedStatements() {
    const int64_t account_id = DrawAccountId();
    RunQuery(fmt::format("SELECT * FROM entries WHERE account_id = {} ORDER BY transfer_id DESC LIMIT 10", account_id));
    RunRequest(EncodeStatement("BEGIN") +
               EncodeStatement(fmt::format("SELECT balance FROM accounts WHERE id = {} FOR UPDATE", account_id)) +
               EncodeSync());
    RunQuery(fmt::format(
        "INSERT INTO orders (account_id, price, note) VALUES ({}, 12.50, NULL) RETURNING id, created_at", account_id));
    RunQuery(fmt::format("UPDATE orders SET price = price * 2, note = 'paid' WHERE account_id = {}", account_id));
    RunQuery(random_.DrawBoolean(0.9) ? "COMMIT" : "ROLLBACK");
    RunQuery(
        fmt::format("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sum(balance) FROM accounts WHERE id BETWEEN {} "
                    "AND {}; COMMIT",
                    account_id, account_id + 20));
  }

  TestClient client_;
  simulation::Random& random_;
  const sql::Format format_;
  std::deque<Transfer> transfers_;
};

void LoadTables(TrainingClient& client) {
  client.RunQuery(
      "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL, holder text NOT NULL);"
      "CREATE TABLE entries (account_id bigint, transfer_id bigint, amount bigint NOT NULL, reference bigint NOT NULL, "
      "  memo text NOT NULL, PRIMARY KEY (account_id, transfer_id));"
      "CREATE TABLE orders (id serial PRIMARY KEY, account_id int NOT NULL REFERENCES accounts, price numeric(30, 2), "
      "  note varchar(40), created_at timestamptz DEFAULT now());"
      "CREATE INDEX ON orders (account_id)");
  std::string rows;
  for (int64_t id = 1; id <= kAccountCount; ++id) rows += fmt::format("{0}\t0\tthe holder of account {0:040}\n", id);
  client.RunRequest(EncodeQuery("COPY accounts FROM STDIN") + EncodeMessage('d', rows) + EncodeMessage('c'));
}

void RunLargeStatements(TrainingClient& client) {
  for (const char* text : {
           "SELECT count(*), sum(balance), max(holder) FROM accounts WHERE balance <> 0 OR id % 2 = 0",
           "SELECT * FROM accounts WHERE id < 5000",
           "SELECT id FROM accounts ORDER BY balance LIMIT 10",
           "SELECT account_id, sum(amount) FROM entries GROUP BY account_id",
           "SELECT holder, price FROM orders JOIN accounts ON accounts.id = account_id",
           "COPY orders TO STDOUT",
           "UPDATE accounts SET balance = 0 WHERE id < 5000",
           "INSERT INTO orders (account_id, price) SELECT id, balance FROM accounts WHERE id < 2000",
           "CREATE UNIQUE INDEX ON entries (reference, account_id)",
           "DELETE FROM entries WHERE account_id < 5000",
       }) {
    client.RunQuery(text);
  }
}

// Returns a running link to the sessions of `database`. Like the database, it is never destroyed.
SessionLink& OpenSessionLink(Environment& environment, MemoryDatabase& database) {
  auto& service = *new ProxyService(environment);
  auto& server = *new RpcServer;
  service.SetFrontend(database.GetFrontend());
  service.AddHandlers(server, [] { return volume::ServerView(); });
  HEXAD_CHECK(server.Listen(environment.GetNetwork(), kPeerAddress).ok());
  pb::OpenProxyLink request;
  request.set_role(pb::ServerRole::WRITER);
  request.set_accepts_reply_codes(true);
  request.set_max_batch_interval_us(1000);
  request.set_accepts_reply_codes(true);
  Channel& channel = *OpenStream(environment.GetNetwork(), kPeerAddress, request, kNoDeadline).value().release();
  auto& link = *new SessionLink(channel, {.max_batch_interval = 1ms}, *new SessionLink::Counters);
  Spawn([&link] { link.Run().IgnoreError(); });
  return link;
}

void RunPhase(Environment& environment, const Phase& phase) {
  MemoryDatabase& database =
      StartTestDatabase(environment, {.session_thread_count = 2}, {.cache_bytes = phase.cache_bytes});
  database.GetStorage().SetDurabilityPaused(true);
  Spawn([&database] {
    while (true) {
      Sleep(2ms);
      database.GetStorage().MakeDurable();
    }
  });
  SessionLink& link = OpenSessionLink(environment, database);
  simulation::Random random(1);
  std::deque<TrainingClient> clients;
  for (size_t index = 0; index < kClientCount; ++index) {
    clients.emplace_back(index % 4 == 0 ? environment.GetNetwork().Connect(kTestAddress, kNoDeadline).value()
                                        : link.OpenSession({}, kNoDeadline).value(),
                         random, index % 3 == 0 ? sql::Format::kText : sql::Format::kBinary);
  }
  LoadTables(clients.front());
  const auto run_clients = [&](size_t index) { clients[index].RunTransactions(phase.transaction_count_per_client); };
  RunConcurrently(kClientCount, kClientCount, run_clients);
  RunLargeStatements(clients.front());
}

}  // namespace
}  // namespace hexad::server

int main() {
  using hexad::server::Phase;
  // The second cache holds a part of the tables.
  for (const Phase& phase : {Phase{size_t{256} << 20, 600}, Phase{size_t{3} << 20, 100}}) {
    hexad::simulation::RunSimulated([&](hexad::Environment& environment) { RunPhase(environment, phase); });
  }
}
