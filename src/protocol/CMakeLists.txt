hexad_add_library(protocol
  SOURCES lsn.h
  LIBRARIES hexad_runtime PkgConfig::ISAL PkgConfig::LZ4 protobuf::libprotobuf)
