hexad_add_library(engine
  SOURCES atomic_write.cc buffer_pool.cc committer.cc deferred_locks.cc engine.cc entry_sorter.cc frame_pool.cc
          key_prefetcher.cc lock_reservation.cc lock_wait.cc maintenance_worker.cc node.cc node_edits.cc
          node_merger.cc overflow.cc page_allocator.cc prewriter.cc row_locks.cc session_transaction.cc
          snapshot_manager.cc snapshot_reader.cc stamp_reset_log.cc transaction_cursor.cc tree_cursor.cc
          tree_directory.cc tree_loader.cc tree_locks.cc tree_planner.cc tree_search.cc tree_writer.cc undo_log.cc
          verifier.cc write_set.cc yield_pacer.cc
  LIBRARIES hexad_volume)
