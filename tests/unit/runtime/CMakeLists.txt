hexad_add_test(runtime_test
  SOURCES
    backoff_test.cc
    boot_directory_test.cc
    certificates_test.cc
    disk_test.cc
    durable_write_test.cc
    fiber_test.cc
    http_test.cc
    metrics_test.cc
    network_test.cc
    process_test.cc
    synchronization_test.cc
    test_support.cc
    timer_queue_test.cc
    units_test.cc
  LIBRARIES hexad_runtime)
