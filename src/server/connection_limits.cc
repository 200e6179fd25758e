#include "server/connection_limits.h"

#include <fmt/format.h>

#include <algorithm>

namespace hexad::server {
namespace {

// The session's and the sender's.
constexpr size_t kStacksPerConnection = 2;
// The rest is for page loads, peers and the pools of unused stacks.
constexpr size_t kClientStackPercent = 70;
// One in this many connections is kept free of sessions, so that excess clients get their error.
constexpr size_t kSpareConnectionDivisor = 16;

}  // namespace

ConnectionLimits ComputeConnectionLimits(const FrontendOptions& options) {
  ConnectionLimits limits{.session_count = options.max_connections,
                          .connection_count = 2 * options.max_connections,
                          .cause = fmt::format("max_connections is {}", options.max_connections)};
  const auto apply_limit = [&limits](size_t connection_count, std::string_view resource) {
    connection_count = std::max<size_t>(connection_count, 2);
    limits.connection_count = std::min(limits.connection_count, connection_count);
    const size_t session_count = connection_count - std::max<size_t>(connection_count / kSpareConnectionDivisor, 1);
    if (session_count >= limits.session_count) return;
    limits.session_count = session_count;
    limits.cause = fmt::format("{} allows only {}", resource, session_count);
  };
  apply_limit(options.client_descriptor_count, "the limit on open files (RLIMIT_NOFILE)");
  apply_limit(options.max_stack_count / 100 * kClientStackPercent / kStacksPerConnection, "vm.max_map_count");
  return limits;
}

}  // namespace hexad::server
