hexad_add_test(fuzz_test
  SOURCES fuzzer.cc redo_fuzz_test.cc value_fuzz_test.cc wire_fuzz_test.cc
  LIBRARIES hexad_server_test_support hexad_simulation)
