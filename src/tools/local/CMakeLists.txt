hexad_add_library(local
  SOURCES
    local_cluster.cc
    local_layout.cc
    local_process.cc
    local_up.cc
    port_reservation.cc
    site_network.cc
  LIBRARIES hexad_daemon PkgConfig::LIBPQ)
