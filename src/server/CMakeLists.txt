find_package(ICU REQUIRED COMPONENTS uc)

hexad_add_library(server
  SOURCES
    client_channel.cc
    commit_releaser.cc
    connection.cc
    connection_limits.cc
    frontend.cc
    handshake.cc
    loop_balancer.cc
    message_reader.cc
    message_writer.cc
    output_queue.cc
    parameters.cc
    pipeline_prefetcher.cc
    proxy_service.cc
    query_processor.cc
    scram.cc
    server.cc
    user_cache.cc
  PROTOS users.proto
  LIBRARIES hexad_sql absl::cleanup absl::strings ICU::uc OpenSSL::Crypto)
