hexad_add_test(fuzz_test
  SOURCES archive_fuzz_test.cc
          cell_read_fuzz_test.cc fuzzer.cc redo_fuzz_test.cc session_link_fuzz_test.cc value_fuzz_test.cc wire_fuzz_test.cc
  LIBRARIES hexad_backup hexad_server_test_support hexad_simulation)
if(HEXAD_SANITIZER MATCHES fuzzer)
  execute_process(COMMAND ${CMAKE_CXX_COMPILER} --print-file-name=libclang_rt.fuzzer_no_main-${CMAKE_SYSTEM_PROCESSOR}.a
                  OUTPUT_VARIABLE libfuzzer OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
  # fuzzer.cc refers to it only weakly, which would not extract it from the archive.
  target_link_libraries(fuzz_test PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,${libfuzzer}>)
endif()
