hexad_add_library(protocol
  SOURCES append_frame.cc channel.cc checksum.cc chunk.cc cuts.cc quorum.cc rpc_client.cc rpc_format.cc rpc_server.cc
          redo_operations.cc relay_client.cc relay_format.cc relay_server.cc slotted_page.cc
  PROTOS cluster.proto server.proto storage.proto
  LIBRARIES hexad_runtime PkgConfig::ISAL PkgConfig::LZ4 protobuf::libprotobuf)
