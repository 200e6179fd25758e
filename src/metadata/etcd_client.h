#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "metadata/key_value_store.h"
#include "runtime/environment.h"
#include "runtime/synchronization.h"

namespace hexad::metadata {

struct EtcdEndpoint {
  // The member's client address, as "host:port".
  std::string address;
  std::string site;
};

struct EtcdClientOptions {
  std::vector<EtcdEndpoint> endpoints;
  // Members in this site are tried first.
  std::string site;
  // A request that has no reply after this long is also sent to another member. The delay doubles each time.
  Duration hedge_delay = 250ms;
  Duration max_hedge_delay = 1s;
  // Replaces both for a scan or a transaction of many operations. Such a request is slow on a healthy member too, so
  // early duplicates would overload etcd (journal/decisions/scale.md). It starts at a member that has just replied.
  Duration expensive_hedge_delay = 3s;
  // The pause after every member has failed a request.
  Duration retry_delay = 50ms;
  // A member that replied within this time is assumed to be up.
  Duration trust_duration = 1s;
  // How long a member of another site stays the first choice.
  Duration remote_preference_duration = 10s;
  // For one request to one member.
  Duration request_timeout = 10s;
};

class EtcdGateway;

struct EtcdMember {
  uint64_t id = 0;
  // Empty until the member has started.
  std::string name;
  std::vector<std::string> peer_urls;
  std::vector<std::string> client_urls;
  uint64_t cluster_id = 0;
};

// The body of the gateway's request.
std::string EncodeTransaction(const KeyValueTransaction& transaction);

// A KeyValueStore on etcd's v3 JSON gateway, over mutual TLS. Thread-safe; every method suspends.
class EtcdClient final : public KeyValueStore {
 public:
  EtcdClient(Environment& environment, EtcdClientOptions options);
  ~EtcdClient() override;

  // A transaction is applied at most once. One that only reads, or that writes a key which it compares, goes to
  // further members until one replies or `deadline` passes. Any other is sent once, to a member that has just replied.
  absl::StatusOr<KeyValueResult> Execute(const KeyValueTransaction& transaction, TimePoint deadline) override;

  absl::StatusOr<std::vector<EtcdMember>> ListMembers(TimePoint deadline);
  // Returns all members, the new one included.
  absl::StatusOr<std::vector<EtcdMember>> AddMember(const std::string& peer_url, TimePoint deadline);
  absl::Status RemoveMember(uint64_t member_id, TimePoint deadline);
  absl::Status UpdateMember(uint64_t member_id, const std::string& peer_url, TimePoint deadline);

  // Returns false if no transaction has had a reply by `deadline`.
  bool WaitForFirstReply(TimePoint deadline);

  // For later requests. Does not suspend.
  void SetEndpoints(std::vector<EtcdEndpoint> endpoints);

 private:
  EtcdGateway& GetGateway();

  Environment& environment_;
  std::mutex mutex_;
  bool has_reply_ = false;
  ConditionVariable first_reply_arrived_;
  EtcdClientOptions options_;
  // The last is current. The others stay, because requests on any loop may still use their connections.
  std::vector<std::shared_ptr<EtcdGateway>> gateways_;
};

}  // namespace hexad::metadata
