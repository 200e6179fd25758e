#pragma once

#include <sys/socket.h>

#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "runtime/clock.h"
#include "runtime/system/blocking_pool.h"

namespace hexad {

struct SocketAddress {
  [[nodiscard]] const sockaddr* GetPointer() const { return reinterpret_cast<const sockaddr*>(&storage); }
  [[nodiscard]] sockaddr* GetPointer() { return reinterpret_cast<sockaddr*>(&storage); }

  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);
};

// Returns "host:port", or "[host]:port" for IPv6.
std::string FormatAddress(const SocketAddress& address);

// Resolves "host:port". It keeps the last answer for each address, even one that came after its caller's deadline, and
// refreshes it in the background, so a slow or dead name server delays only the first connection to a host.
// An address has at most one lookup in progress. Thread-safe, and never destroyed.
class AddressResolver {
 public:
  using Result = absl::StatusOr<std::vector<SocketAddress>>;
  using LookupFunction = std::function<Result(const std::string& host, const std::string& port)>;

  // An answer that is used this long after its lookup ended is looked up again.
  static constexpr Duration kRefreshPeriod = 500ms;

  // Blocks in getaddrinfo.
  static Result LookUpName(const std::string& host, const std::string& port);

  explicit AddressResolver(LookupFunction look_up_name = LookUpName) : look_up_name_(std::move(look_up_name)) {}

  // Returns at least one address, IPv4 first. For a host name that has no answer yet, suspends the calling fiber, or
  // blocks outside a fiber.
  Result ResolveAddress(const std::string& address, TimePoint deadline);

 private:
  struct Entry {
    // The last answer, or the last error if there has been no answer.
    Result result;
    TimePoint refresh_time;
    bool is_lookup_running = false;
    ConditionVariable lookup_finished;
  };

  void RunLookup(const std::string& host, const std::string& port, Entry& entry);

  const LookupFunction look_up_name_;
  // A restarted server needs hundreds of first answers at once, and they must not queue behind refreshes.
  BlockingPool first_lookup_pool_{"resolver", 128};
  BlockingPool refresh_pool_{"resolver", 16};
  std::mutex mutex_;
  std::map<std::string, Entry> entries_;
};

}  // namespace hexad
