hexad_add_library(proxy
  SOURCES
    client_startup.cc
    link_pool.cc
    proxy.cc
    reply_tracker.cc
    router.cc
    server_directory.cc
    session_loop.cc
  LIBRARIES hexad_server absl::cleanup)
