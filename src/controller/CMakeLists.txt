hexad_add_library(controller
  SOURCES cluster_state.cc cluster_status.cc controller.cc leadership.cc membership_change.cc node_monitor.cc
          placement.cc reconciler.cc segment_health.cc segment_planner.cc server_monitor.cc volume_planner.cc
  PROTOS controller.proto
  LIBRARIES hexad_metadata)
