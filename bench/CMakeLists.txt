add_executable(ledger_roofline ledger_roofline.cc)
target_link_libraries(ledger_roofline PRIVATE Threads::Threads)

find_package(CLI11 REQUIRED)
add_executable(table_workloads workloads/group_schedule.cc workloads/main.cc workloads/scan_measurement.cc
                               workloads/table_workload.cc workloads/workload_tables.cc)
target_link_libraries(table_workloads PRIVATE hexad_bench CLI11::CLI11)

if(HEXAD_BUILD_TESTS)
  add_executable(runtime_benchmark runtime_benchmark.cc)
  target_link_libraries(runtime_benchmark PRIVATE hexad_bench)
  add_executable(node_benchmark node_benchmark.cc)
  target_link_libraries(node_benchmark PRIVATE ${HEXAD_MIMALLOC} hexad_bench hexad_storage)
else()
  set_target_properties(ledger_roofline table_workloads PROPERTIES EXCLUDE_FROM_ALL ON)
endif()
