#pragma once

#include <mutex>

#include "absl/container/flat_hash_set.h"

namespace hexad {

class TlsSession;

// The established TLS sessions of a network's clients, as opposed to its peers. Thread-safe.
class ClientSessionSet {
 public:
  void AddSession(TlsSession& session);
  // Does nothing if `session` was never added.
  void RemoveSession(TlsSession& session);
  [[nodiscard]] bool IsEmpty();
  // No event loop may run during or after the call.
  void SendCloseNotifyToAll();

 private:
  std::mutex mutex_;
  absl::flat_hash_set<TlsSession*> sessions_;
};

}  // namespace hexad
