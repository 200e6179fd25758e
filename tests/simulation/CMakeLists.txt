# The simulated Environment, which the unit tests also use.
add_library(hexad_simulation STATIC
  machine.cc scheduler.cc simulated_disk.cc simulated_key_value_store.cc simulated_loop.cc simulated_network.cc
  simulator.cc)
target_include_directories(hexad_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(hexad_simulation PUBLIC hexad_runtime)

hexad_add_test(simulator_test SOURCES simulator_test.cc LIBRARIES hexad_simulation)

add_subdirectory(cluster)
add_subdirectory(model)
add_subdirectory(proxy)

# mutations/check_mutations.sh is too slow for every run, but its patches must keep up with the source.
file(GLOB mutation_patches CONFIGURE_DEPENDS mutations/*.patch)
foreach(patch_file IN LISTS mutation_patches)
  cmake_path(GET patch_file STEM mutation)
  add_test(NAME MutationApplies.${mutation}
           COMMAND patch --dry-run --force -p1 -d ${PROJECT_SOURCE_DIR} -i ${patch_file})
endforeach()
