cmake_minimum_required(VERSION 3.25)
project(hexad VERSION 0.3.0 LANGUAGES C CXX)

option(HEXAD_BUILD_TESTS "Build the tests and microbenchmarks" ON)
set(HEXAD_SANITIZER "" CACHE STRING "Value for -fsanitize, such as address,undefined or thread")

include(GNUInstallDirs)
include(cmake/compiler.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

# In dependency order: a layer uses only the layers before it.
set(HEXAD_LAYERS runtime protocol rpc metadata controller storage volume backup engine sql server proxy config daemon tools cli)
# The layers of the installed volume library.
set(HEXAD_LIBRARY_LAYERS runtime protocol rpc metadata volume)
foreach(layer IN LISTS HEXAD_LAYERS)
  add_subdirectory(src/${layer})
endforeach()

include(cmake/install.cmake)
add_subdirectory(bench)

if(HEXAD_BUILD_TESTS)
  enable_testing()
  add_library(hexad::volume ALIAS hexad_volume)
  add_subdirectory(examples/page_store)
  add_subdirectory(tests/simulation)
  # The integration tests cover cli/.
  list(REMOVE_ITEM HEXAD_LAYERS cli)
  foreach(layer IN LISTS HEXAD_LAYERS)
    add_subdirectory(tests/unit/${layer})
  endforeach()
  add_subdirectory(tests/fuzz)
endif()
