#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "simulation/proxy/proxied_cluster.h"

namespace hexad::simulation {

// Clients that use the proxies, and the checks on what they see. A broken promise fails the test.
//
// Each transaction increments a counter and inserts a row with its own id, into a table
// without a key. So a request that is repeated, lost, torn or answered to another client shows in the replies or in the
// final rows. It belongs to the test machine's loop.
class SqlHistory {
 public:
  SqlHistory(ProxiedCluster& cluster, size_t proxy_count);

  // Creates the tables, and starts the clients. Suspends.
  void StartClients();
  // Suspends until a transaction that starts after the call has been acknowledged through each proxy.
  void RequireCommits();
  // Stops the clients, and compares the final rows with the history. Suspends.
  void CheckFinalRows();

  [[nodiscard]] size_t CountUnknownOutcomes() const;

 private:
  enum class Outcome { kUnknown, kRefused, kAcknowledged };
  struct Transaction {
    size_t counter = 0;
    Outcome outcome = Outcome::kUnknown;
    int64_t value = 0;
  };

  void RunClient(size_t proxy_index, ProxyPort port);
  std::unique_ptr<server::TestClient> TryLogIn(size_t proxy_index, ProxyPort port);
  // These return false if the client should reconnect.
  bool RunTransaction(server::TestClient& client);
  // `min_values` has what the read must show of each counter, and is raised to what it shows.
  bool RunRead(server::TestClient& client, std::vector<int64_t>& min_values);
  bool RunEcho(server::TestClient& client);

  ProxiedCluster& cluster_;
  const size_t proxy_count_;
  Random& random_;
  // By id.
  std::vector<Transaction> transactions_;
  // By counter: the highest value that any client has been told of.
  std::vector<int64_t> confirmed_values_;
  size_t running_client_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace hexad::simulation
