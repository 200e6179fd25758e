add_library(hexad_memory_volume STATIC memory_volume.cc)
target_include_directories(hexad_memory_volume PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(hexad_memory_volume PUBLIC hexad_protocol)

hexad_add_test(engine_test
  SOURCES model_test.cc test_database.cc
  LIBRARIES hexad_engine hexad_memory_volume hexad_simulation)
