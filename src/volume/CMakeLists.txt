hexad_add_library(volume
  SOURCES append_stream.cc availability.cc cluster_volume.cc copy_verifier.cc durability_tracker.cc election.cc
          lease_keeper.cc log_writer.cc lsn_watermark.cc metadata_poller.cc page_reader.cc read_point.cc recovery.cc
          redo_backlog.cc redo_buffer.cc redo_follower.cc redo_publisher.cc relay_group.cc tail_analysis.cc topology.cc volume_metrics.cc
          writer_term.cc
  LIBRARIES hexad_metadata)
