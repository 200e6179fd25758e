#include "simulation/proxy/sql_history.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <set>

#include "absl/strings/str_split.h"
#include "rpc/session_frame.h"

namespace hexad::simulation {
namespace {

using server::TestClient;

constexpr size_t kCounterCount = 3;
constexpr size_t kWritersPerProxy = 5;
constexpr size_t kReadersPerProxy = 2;
// Far above every timeout of the proxy and the servers, so a session that reaches it has been left hanging.
constexpr Duration kReplyTimeout = 90s;
// What a server may send under faults. The proxy adds nothing to a session.
constexpr auto kServerErrors =
    std::to_array<std::string_view>({"E:57P03", "E:58030", "E:25006", "E:72000", "E:53100", "E:53200", "FATAL:08007"});

// One reply of TestClient.
struct Reply {
  explicit Reply(const std::string& transcript) {
    const std::vector<std::string> messages = absl::StrSplit(transcript, ' ');
    for (const std::string& message : messages) {
      if (message.starts_with("D:")) rows.push_back(absl::StrSplit(message.substr(2), ':'));
      if (!message.starts_with("E:") && !message.starts_with("FATAL:")) continue;
      EXPECT_EQ(std::ranges::count(kServerErrors, message), 1) << message;
      has_error = message.starts_with("E:");
    }
    is_complete = messages.back().starts_with("Z:");
    EXPECT_TRUE(is_complete || messages.back() == "EOF") << "the session neither replied nor ended";
  }

  [[nodiscard]] bool IsSuccess() const { return is_complete && !has_error; }

  std::vector<std::vector<std::string>> rows;
  bool has_error = false;
  bool is_complete = false;
};

Reply Exchange(TestClient& client, std::string_view bytes) {
  client.Send(bytes);
  return Reply(client.ReadReply(kReplyTimeout));
}

Reply RunQuery(TestClient& client, std::string_view text) { return Exchange(client, server::EncodeQuery(text)); }

}  // namespace

SqlHistory::SqlHistory(ProxiedCluster& cluster, size_t proxy_count)
    : cluster_(cluster),
      proxy_count_(proxy_count),
      random_(cluster.GetSimulator().GetRandom()),
      confirmed_values_(kCounterCount) {}

void SqlHistory::StartClients() {
  std::string text =
      "CREATE TABLE counters (id int PRIMARY KEY, value int); CREATE TABLE entries (id int, counter int);";
  for (size_t counter = 0; counter < kCounterCount; ++counter) {
    text += fmt::format("INSERT INTO counters VALUES ({}, 0);", counter);
  }
  ASSERT_TRUE(RunQuery(*cluster_.LogIn(), text).IsSuccess());
  // A replica shows the tables only once it has applied their commit.
  for (Machine* server : cluster_.GetServers()) {
    ASSERT_TRUE(WaitUntil(
        [&] {
          TestClient client(cluster_.GetClientEnvironment(), server->name + ":5432");
          return client.LogIn() == "K Z:I" && client.RunQuery("SELECT 1 FROM counters").starts_with("T D:1");
        },
        30s));
  }
  for (size_t proxy_index = 0; proxy_index < proxy_count_; ++proxy_index) {
    for (size_t index = 0; index < kWritersPerProxy + kReadersPerProxy; ++index) {
      ++running_client_count_;
      Spawn([=, this] {
        RunClient(proxy_index, index < kWritersPerProxy ? ProxyPort::kClient : ProxyPort::kRead);
        --running_client_count_;
      });
    }
  }
}

std::unique_ptr<TestClient> SqlHistory::TryLogIn(size_t proxy_index, ProxyPort port) {
  absl::StatusOr<std::unique_ptr<Stream>> stream =
      cluster_.GetClientEnvironment().GetNetwork().Connect(cluster_.GetProxyAddress(port, proxy_index), GetTime() + 1s);
  if (!stream.ok()) return nullptr;
  auto client = std::make_unique<TestClient>(*std::move(stream));
  return client->LogIn() == "K Z:I" ? std::move(client) : nullptr;
}

void SqlHistory::RunClient(size_t proxy_index, ProxyPort port) {
  std::unique_ptr<TestClient> client;
  std::vector<int64_t> shown_values;
  while (!is_stopping_) {
    Sleep(random_.DrawDuration({}, random_.DrawChoice<Duration>({1ms, 100ms})));
    if (client == nullptr) {
      client = TryLogIn(proxy_index, port);
      shown_values.assign(kCounterCount, 0);
      continue;
    }
    // The writer shows all that any client has seen, and a replica all that this session has.
    if (port == ProxyPort::kClient) shown_values = confirmed_values_;
    bool is_open = false;
    if (random_.DrawBoolean(0.05)) {
      is_open = RunEcho(*client);
    } else if (port == ProxyPort::kClient && random_.DrawBoolean(0.7)) {
      is_open = RunTransaction(*client);
    } else {
      is_open = RunRead(*client, shown_values);
    }
    if (!is_open || random_.DrawBoolean(0.03)) client.reset();
  }
}

bool SqlHistory::RunTransaction(TestClient& client) {
  const size_t id = transactions_.size();
  const size_t counter = random_.DrawIndex(kCounterCount);
  transactions_.push_back({.counter = counter, .outcome = Outcome::kRefused});
  const int64_t min_value = confirmed_values_[counter] + 1;
  const std::string update =
      fmt::format("UPDATE counters SET value = value + 1 WHERE id = {} RETURNING {}, value", counter, id);
  const std::string insert = fmt::format("INSERT INTO entries VALUES ({}, {})", id, counter);

  std::optional<Reply> update_reply;
  std::string last_request = server::EncodeStatement(update) + server::EncodeStatement(insert) + server::EncodeSync();
  if (random_.DrawBoolean()) {
    if (!update_reply.emplace(RunQuery(client, "BEGIN;" + update)).IsSuccess() ||
        !RunQuery(client, insert).IsSuccess()) {
      return false;
    }
    last_request = server::EncodeQuery("COMMIT");
  }
  const Reply reply = Exchange(client, last_request);
  Transaction& transaction = transactions_[id];
  if (!reply.IsSuccess()) {
    transaction.outcome = reply.has_error ? Outcome::kRefused : Outcome::kUnknown;
    return false;
  }
  const std::vector<std::string> row = update_reply.value_or(reply).rows.at(0);
  EXPECT_EQ(row.at(0), std::to_string(id));
  transaction.outcome = Outcome::kAcknowledged;
  transaction.value = std::stoll(row.at(1));
  EXPECT_GE(transaction.value, min_value) << "transaction " << id << " did not see an earlier one";
  confirmed_values_[counter] = std::max(confirmed_values_[counter], transaction.value);
  return true;
}

bool SqlHistory::RunRead(TestClient& client, std::vector<int64_t>& min_values) {
  const Reply reply = RunQuery(client, "SELECT value FROM counters ORDER BY id");
  if (!reply.IsSuccess()) return false;
  for (size_t counter = 0; counter < kCounterCount; ++counter) {
    const int64_t value = std::stoll(reply.rows.at(counter).at(0));
    EXPECT_GE(value, min_values[counter]) << "a stale read of counter " << counter;
    min_values[counter] = value;
    confirmed_values_[counter] = std::max(confirmed_values_[counter], value);
  }
  return true;
}

bool SqlHistory::RunEcho(TestClient& client) {
  const size_t value_bytes = random_.DrawIndex(random_.DrawBoolean(0.02) ? 2 * kSessionWindowBytes : 5000);
  std::string value = "x";
  while (value.size() < value_bytes) value += std::to_string(random_.DrawBits());
  const Reply reply = RunQuery(client, fmt::format("SELECT '{}'", value));
  EXPECT_TRUE(!reply.IsSuccess() || reply.rows.at(0).at(0) == value);
  return reply.IsSuccess();
}

// With new connections: those to a machine that has lost power fail only by the client's own TCP timeout.
void SqlHistory::RequireCommits() {
  for (size_t proxy_index = 0; proxy_index < proxy_count_; ++proxy_index) {
    cluster_.GetOperator().RequireCondition([&] {
      const std::unique_ptr<TestClient> client = TryLogIn(proxy_index, ProxyPort::kClient);
      return client != nullptr && RunTransaction(*client) ? absl::OkStatus()
                                                          : absl::UnavailableError("a proxy has no commit");
    });
  }
}

void SqlHistory::CheckFinalRows() {
  is_stopping_ = true;
  ASSERT_TRUE(WaitUntil([this] { return running_client_count_ == 0; }, 2 * kReplyTimeout));
  std::optional<Reply> reply;
  cluster_.GetOperator().RequireCondition([&] {
    const std::unique_ptr<TestClient> client = TryLogIn(0, ProxyPort::kClient);
    if (client != nullptr) {
      reply = RunQuery(
          *client,
          "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT value FROM counters ORDER BY id; SELECT id FROM entries");
    }
    return reply && reply->IsSuccess() ? absl::OkStatus() : absl::UnavailableError("the final read has failed");
  });

  std::vector<int> entry_counts(transactions_.size());
  std::vector<int64_t> counter_entry_counts(kCounterCount);
  for (const std::vector<std::string>& row : std::span(reply->rows).subspan(kCounterCount)) {
    const size_t id = std::stoul(row.at(0));
    ++entry_counts.at(id);
    ++counter_entry_counts[transactions_[id].counter];
  }
  for (size_t counter = 0; counter < kCounterCount; ++counter) {
    const int64_t value = std::stoll(reply->rows[counter].at(0));
    EXPECT_EQ(value, counter_entry_counts[counter]) << "a torn transaction of counter " << counter;
    EXPECT_GE(value, confirmed_values_[counter]);
  }
  std::set<std::pair<size_t, int64_t>> acknowledged_values;
  for (size_t id = 0; id < transactions_.size(); ++id) {
    const Transaction& transaction = transactions_[id];
    const bool is_acknowledged = transaction.outcome == Outcome::kAcknowledged;
    EXPECT_GE(entry_counts[id], is_acknowledged ? 1 : 0) << "transaction " << id << " is lost";
    EXPECT_LE(entry_counts[id], transaction.outcome == Outcome::kRefused ? 0 : 1) << "transaction " << id;
    EXPECT_TRUE(!is_acknowledged || acknowledged_values.emplace(transaction.counter, transaction.value).second);
  }
}

size_t SqlHistory::CountUnknownOutcomes() const {
  return std::ranges::count(transactions_, Outcome::kUnknown, &Transaction::outcome);
}

}  // namespace hexad::simulation
