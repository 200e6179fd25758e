#pragma once

#include "runtime/clock.h"

namespace hexad {

// The socket options of a Stream that is a TCP connection.
class TcpOptions {
 public:
  virtual ~TcpOptions() = default;

  // Sets TCP_USER_TIMEOUT, which also ends a connection whose receive window stays closed for `timeout`.
  virtual void SetUserTimeout(Duration timeout) = 0;
};

}  // namespace hexad
