set(HEXAD_GENERATED_DIRECTORY ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${HEXAD_GENERATED_DIRECTORY})

# hexad_add_library(LAYER SOURCES ... [PROTOS ...] [LIBRARIES ...]) defines the static library hexad_LAYER.
# LAYER/NAME.proto generates the header "LAYER/NAME.pb.h".
function(hexad_add_library layer)
  cmake_parse_arguments(ARG "" "" "SOURCES;PROTOS;LIBRARIES" ${ARGN})
  foreach(proto IN LISTS ARG_PROTOS)
    cmake_path(REMOVE_EXTENSION proto OUTPUT_VARIABLE stem)
    set(output ${HEXAD_GENERATED_DIRECTORY}/${layer}/${stem}.pb)
    add_custom_command(OUTPUT ${output}.cc ${output}.h DEPENDS ${proto} protobuf::protoc
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${HEXAD_GENERATED_DIRECTORY} ${layer}/${proto})
    list(APPEND ARG_SOURCES ${output}.cc ${output}.h)
  endforeach()
  add_library(hexad_${layer} STATIC ${ARG_SOURCES})
  set_target_properties(hexad_${layer} PROPERTIES LINKER_LANGUAGE CXX)
  if(layer IN_LIST HEXAD_LIBRARY_LAYERS)
    # For shared objects. Without interposition, calls within a file are still inlined.
    set_target_properties(hexad_${layer} PROPERTIES POSITION_INDEPENDENT_CODE ON)
    target_compile_options(hexad_${layer} PRIVATE -fno-semantic-interposition)
  endif()
  target_include_directories(hexad_${layer} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_include_directories(hexad_${layer} SYSTEM PUBLIC $<BUILD_INTERFACE:${HEXAD_GENERATED_DIRECTORY}>)
  target_link_libraries(hexad_${layer} PUBLIC ${ARG_LIBRARIES})
endfunction()

# hexad_add_test(NAME SOURCES ... LIBRARIES ...) defines a GoogleTest executable and registers its tests with CTest.
function(hexad_add_test name)
  cmake_parse_arguments(ARG "" "" "SOURCES;LIBRARIES" ${ARGN})
  add_executable(${name} ${ARG_SOURCES})
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE ${ARG_LIBRARIES} GTest::gmock GTest::gtest_main)
  include(GoogleTest)
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
endfunction()

# For each further argument NAME, adds KnownIssue.NAME. It passes only if the test KnownIssueTest.DISABLED_NAME of
# `target` fails at the last assertion of ExpectNoViolations (tests/simulation/known_issue.h), and nowhere else.
function(hexad_add_known_issues target)
  foreach(name IN LISTS ARGN)
    add_test(NAME KnownIssue.${name}
      COMMAND ${target} --gtest_also_run_disabled_tests --gtest_filter=KnownIssueTest.DISABLED_${name})
    set_tests_properties(KnownIssue.${name} PROPERTIES PASS_REGULAR_EXPRESSION "violated with every seed")
  endforeach()
endfunction()
