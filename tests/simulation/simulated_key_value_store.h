#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "metadata/key_value_store.h"
#include "simulation/scheduler.h"
#include "simulation/simulated_network.h"

namespace hexad::simulation {

struct KeyValueStoreOptions {
  // For the request, and again for the reply.
  LatencyModel latency{300us, 2ms};
  // If false, requests are lost, as without an etcd majority.
  bool is_available = true;
  // The transaction is applied, and the caller gets an error.
  double lost_reply_probability = 0;
  // The caller gets an error, and the transaction is applied up to `max_late_delay` afterwards.
  double late_request_probability = 0;
  Duration max_late_delay = 3s;
  // The deployed --max-txn-ops, which applies to comparisons and to operations separately.
  size_t max_operation_count = 8192;
};

// A linearizable, in-memory replacement for the etcd cluster.
class SimulatedKeyValueStore {
 public:
  struct Snapshot {
    std::map<std::string, metadata::KeyValue> entries;
    metadata::Revision revision = 0;
  };

  SimulatedKeyValueStore(Scheduler& scheduler, const KeyValueStoreOptions& options)
      : scheduler_(scheduler), options_(options) {}

  // May be changed at any time.
  KeyValueStoreOptions& GetOptions() { return options_; }

  // Access from `host`, with latency and faults. It lives as long as this store.
  metadata::KeyValueStore& GetClient(const Host& host);
  // Access for checks: it never suspends or fails, and draws no random numbers.
  metadata::KeyValueStore& GetDirectClient() { return direct_client_; }

  // Cuts `host` off, as on the minority side of a partition. Calls nest.
  void BlockHost(const Host& host);
  void UnblockHost(const Host& host);
  // Answers `admitted_count` more requests of `host`, and refuses the later ones as those of a revoked certificate.
  void RevokeHost(const Host& host, size_t admitted_count) { FindClient(host).admitted_count = admitted_count; }

  [[nodiscard]] Snapshot TakeSnapshot() const { return {entries_, revision_}; }
  // As when the members are stopped and started on other data directories: requests in flight are never applied.
  void RestoreSnapshot(const Snapshot& snapshot);

  // `observer` runs after each transaction that writes.
  void SetWriteObserver(std::function<void(const metadata::KeyValueTransaction&)> observer) {
    write_observer_ = std::move(observer);
  }

 private:
  class Client : public metadata::KeyValueStore {
   public:
    explicit Client(SimulatedKeyValueStore& store) : store_(store) {}
    absl::StatusOr<metadata::KeyValueResult> Execute(const metadata::KeyValueTransaction& transaction,
                                                     TimePoint deadline) override;

    int block_count = 0;
    size_t admitted_count = SIZE_MAX;

   private:
    SimulatedKeyValueStore& store_;
  };

  Client& FindClient(const Host& host) { return clients_.try_emplace(host.name, *this).first->second; }
  [[nodiscard]] absl::Status ValidateTransaction(const metadata::KeyValueTransaction& transaction) const;
  metadata::KeyValueResult ApplyTransaction(const metadata::KeyValueTransaction& transaction);

  Scheduler& scheduler_;
  KeyValueStoreOptions options_;
  std::map<std::string, metadata::KeyValue> entries_;
  metadata::Revision revision_ = 1;
  uint64_t restore_count_ = 0;
  std::map<std::string, Client> clients_;
  Client direct_client_{*this};
  std::function<void(const metadata::KeyValueTransaction&)> write_observer_;
};

}  // namespace hexad::simulation
