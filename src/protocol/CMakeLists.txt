hexad_add_library(protocol
  SOURCES checksum.cc redo_operations.cc slotted_page.cc
  PROTOS cluster.proto server.proto storage.proto
  LIBRARIES hexad_runtime PkgConfig::ISAL PkgConfig::LZ4 protobuf::libprotobuf)
