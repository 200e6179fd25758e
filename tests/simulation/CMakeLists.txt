# The simulated Environment, which the unit tests also use.
add_library(hexad_simulation STATIC
  machine.cc scheduler.cc simulated_disk.cc simulated_key_value_store.cc simulated_loop.cc simulated_network.cc
  simulator.cc)
target_include_directories(hexad_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(hexad_simulation PUBLIC hexad_runtime)

hexad_add_test(simulator_test SOURCES simulator_test.cc LIBRARIES hexad_simulation)

add_subdirectory(cluster)
add_subdirectory(backup)
add_subdirectory(rebuild)
add_subdirectory(model)
add_subdirectory(proxy)
add_subdirectory(mutations)
add_subdirectory(page_history)
