# A sanitizer would find nothing that the unmodified simulator lacks.
if(HEXAD_SANITIZER)
  return()
endif()

# Only the files with injection points are compiled again. The linker prefers these objects to the libraries' own.
file(GLOB_RECURSE sources ${PROJECT_SOURCE_DIR}/src/*.cc)
foreach(source IN LISTS sources)
  file(STRINGS ${source} injection_point REGEX "IsBugInjected" LIMIT_COUNT 1)
  if(injection_point)
    list(APPEND mutated_sources ${source})
  endif()
endforeach()
add_library(hexad_mutations OBJECT ${mutated_sources})
target_compile_definitions(hexad_mutations PRIVATE HEXAD_INJECT_BUGS)
target_compile_options(hexad_mutations PRIVATE -O1 -g0)
target_link_libraries(hexad_mutations PUBLIC hexad_simulated_cluster)
set_target_properties(hexad_mutations PROPERTIES EXPORT_COMPILE_COMMANDS OFF)

add_executable(mutated_simulate $<TARGET_OBJECTS:hexad_simulate>)
target_link_libraries(mutated_simulate PRIVATE ${HEXAD_MIMALLOC} hexad_mutations)
function(hexad_add_mutated_test name original_test)
  add_executable(${name} $<TARGET_OBJECTS:${original_test}>)
  target_link_libraries(${name} PRIVATE hexad_mutations $<TARGET_PROPERTY:${original_test},LINK_LIBRARIES>)
endfunction()
hexad_add_mutated_test(mutated_cluster_test simulated_cluster_test)
hexad_add_mutated_test(mutated_engine_test engine_test)

add_test(NAME Simulation.DeliberateBugsAreDetected
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check_mutations.py --build-directory ${PROJECT_BINARY_DIR} --quick --jobs 2)
