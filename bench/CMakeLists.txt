add_executable(ledger_roofline ledger_roofline.cc)
target_link_libraries(ledger_roofline PRIVATE Threads::Threads)

if(HEXAD_BUILD_TESTS)
  add_executable(runtime_benchmark runtime_benchmark.cc)
  target_link_libraries(runtime_benchmark PRIVATE hexad_bench)
else()
  set_target_properties(ledger_roofline PROPERTIES EXCLUDE_FROM_ALL ON)
endif()
