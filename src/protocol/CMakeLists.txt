hexad_add_library(protocol
  SOURCES redo_operations.cc slotted_page.cc
  LIBRARIES hexad_runtime PkgConfig::ISAL PkgConfig::LZ4 protobuf::libprotobuf)
