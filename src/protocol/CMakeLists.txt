hexad_add_library(protocol
  SOURCES
    append_frame.cc
    checksum.cc
    chunk_stream.cc
    chunk.cc
    compact_cell.cc
    cuts.cc
    distribution_batch.cc
    log_batch.cc
    log_only_base.cc
    page_outline.cc
    partial_page.cc
    quorum.cc
    read_batch.cc
    redo_operations.cc
    slotted_page.cc
  PROTOS cluster.proto distribution.proto proxy.proto read_relay.proto server.proto storage.proto
  LIBRARIES hexad_runtime PkgConfig::ISAL PkgConfig::LZ4 protobuf::libprotobuf)
