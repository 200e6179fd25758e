#include "runtime/system/client_session_set.h"

#include "runtime/system/tls_session.h"

namespace hexad {

void ClientSessionSet::AddSession(TlsSession& session) {
  const std::scoped_lock lock(mutex_);
  sessions_.insert(&session);
}

void ClientSessionSet::RemoveSession(TlsSession& session) {
  const std::scoped_lock lock(mutex_);
  sessions_.erase(&session);
}

bool ClientSessionSet::IsEmpty() {
  const std::scoped_lock lock(mutex_);
  return sessions_.empty();
}

void ClientSessionSet::SendCloseNotifyToAll() {
  const std::scoped_lock lock(mutex_);
  for (TlsSession* session : sessions_) session->SendCloseNotify();
}

}  // namespace hexad
