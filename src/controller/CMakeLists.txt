file(READ status_page.html HEXAD_STATUS_PAGE_HTML)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS status_page.html)
configure_file(status_page_html.h.in ${HEXAD_GENERATED_DIRECTORY}/controller/status_page_html.h @ONLY)

hexad_add_library(controller
  SOURCES
    cluster_state.cc
    cluster_status.cc
    controller.cc
    delivery_history.cc
    failure_history.cc
    fill_progress.cc
    lag_tracker.cc
    leadership.cc
    learner_space.cc
    log_segment_planner.cc
    membership_change.cc
    node_monitor.cc
    pause_detector.cc
    placement.cc
    planning_context.cc
    reconciler.cc
    segment_health.cc
    segment_planner.cc
    server_monitor.cc
    status_page.cc
    volume_planner.cc
    witness_service.cc
  PROTOS controller.proto
  LIBRARIES hexad_metadata)
