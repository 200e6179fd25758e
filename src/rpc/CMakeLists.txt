hexad_add_library(rpc
  SOURCES
    authorization.cc
    channel.cc
    read_relay_client.cc
    read_relay_server.cc
    reconnect_policy.cc
    relay_client.cc
    relay_format.cc
    relay_server.cc
    reply_codes.cc
    rpc_client.cc
    rpc_format.cc
    rpc_server.cc
    session_frame.cc
    session_link.cc
    session_stream.cc
  LIBRARIES hexad_protocol absl::flat_hash_map)
