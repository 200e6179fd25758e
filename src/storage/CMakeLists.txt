hexad_add_library(storage
  SOURCES append_stream.cc catch_up_throttle.cc chunk_chain.cc chunk_indexer.cc copy_store.cc disk_io.cc file_remover.cc
          gossip.cc manifest.cc materializer.cc membership_follower.cc page_file.cc page_image.cc page_reader.cc
          page_store.cc page_transfer.cc peer_directory.cc peer_service.cc redo_block_pool.cc redo_index.cc scrubber.cc
          startup.cc storage_node.cc storage_options.cc volume_service.cc wal.cc wal_format.cc
  PROTOS manifest.proto peer.proto
  LIBRARIES hexad_metadata)
