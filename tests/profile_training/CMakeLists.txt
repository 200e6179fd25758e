# Only for cmake/profile_guided.cmake. It compiles its own test support, so that a build without tests can use it.
add_library(hexad_training_support STATIC
  ../simulation/machine.cc ../simulation/scheduler.cc ../simulation/simulated_disk.cc
  ../simulation/simulated_key_value_store.cc ../simulation/simulated_loop.cc ../simulation/simulated_network.cc
  ../simulation/simulator.cc
  ../unit/engine/memory_volume.cc ../unit/server/memory_database.cc ../unit/server/test_client.cc)
target_include_directories(hexad_training_support PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(hexad_training_support PUBLIC hexad_server)
set_target_properties(hexad_training_support PROPERTIES EXPORT_COMPILE_COMMANDS OFF)

hexad_add_profile_objects(hexad_instrumented -fprofile-generate -fprofile-update=single)

add_executable(profile_training main.cc)
target_link_libraries(profile_training PRIVATE hexad_instrumented hexad_training_support)
target_link_options(profile_training PRIVATE -fprofile-generate)
