#include "proxy/client_startup.h"

#include <utility>

#include "runtime/check.h"
#include "runtime/fiber.h"
#include "server/startup_packet.h"
#include "sql/types/conversion.h"

namespace hexad::proxy {
namespace {

constexpr size_t kFieldBytes = sizeof(uint32_t);

// Returns 0 if the packet ends before that field.
uint32_t GetField(std::string_view packet, size_t index) {
  return packet.size() < (index + 1) * kFieldBytes ? 0
                                                   : sql::LoadBigEndian<uint32_t>(packet.substr(index * kFieldBytes));
}

absl::Status ReadUpTo(size_t total_bytes, Stream& stream, TimePoint deadline, std::string& packet) {
  size_t offset = packet.size();
  packet.resize(total_bytes);
  while (offset < total_bytes) {
    HEXAD_ASSIGN_OR_RETURN(const size_t read_bytes, stream.Read(std::span(packet).subspan(offset), deadline));
    offset += read_bytes;
  }
  return absl::OkStatus();
}

// Reading nothing ahead means that bytes sent before a TLS handshake fail it, and never pass as encrypted.
absl::StatusOr<std::string> ReadPacket(Stream& stream, TimePoint deadline) {
  std::string packet;
  HEXAD_RETURN_IF_ERROR(ReadUpTo(kFieldBytes, stream, deadline, packet));
  if (const size_t length = GetField(packet, 0); length > kFieldBytes && length <= server::kMaxHandshakeMessageBytes) {
    HEXAD_RETURN_IF_ERROR(ReadUpTo(length, stream, deadline, packet));
  }
  return packet;
}

}  // namespace

absl::StatusOr<ClientStartup> ReadClientStartup(Stream& stream, server::LoginThrottle& throttle,
                                                const ProxyOptions& options) {
  ClientStartup startup;
  startup.client.set_address(stream.GetPeerAddress());
  TimePoint deadline = GetTime() + options.startup_timeout;
  bool has_refused_gss = false;
  while (true) {
    HEXAD_ASSIGN_OR_RETURN(startup.packet, ReadPacket(stream, deadline));
    const uint32_t code = GetField(startup.packet, 1);
    if (code == server::kSslRequestCode && !startup.client.is_encrypted()) {
      const server::LoginThrottle::Slot login_slot(throttle);
      deadline += login_slot.GetWaitDuration();
      HEXAD_RETURN_IF_ERROR(stream.Write("S", deadline));
      HEXAD_ASSIGN_OR_RETURN(*startup.client.mutable_channel_binding(), stream.AcceptTls(deadline));
      startup.client.set_is_encrypted(true);
    } else if (code == server::kGssEncryptionRequestCode && !std::exchange(has_refused_gss, true)) {
      HEXAD_RETURN_IF_ERROR(stream.Write("N", deadline));
    } else {
      if (code == server::kCancelRequestCode) {
        startup.cancel_request.emplace().set_session_id(GetField(startup.packet, 2));
        startup.cancel_request->set_secret(GetField(startup.packet, 3));
      }
      return startup;
    }
  }
}

}  // namespace hexad::proxy
