cmake_minimum_required(VERSION 3.25)
project(hexad VERSION 0.4.0 LANGUAGES C CXX)

option(HEXAD_BUILD_TESTS "Build the tests and microbenchmarks" ON)
# The presets turn it on. It saves 15% of the session threads' time, and makes each relink of `hexad` take ten more
# minutes of CPU, so turn it off for incremental builds. See journal/decisions/profile_guided_build.md.
option(HEXAD_PROFILE_GUIDED "Optimize the executable with a profile that the build records" OFF)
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

if(HEXAD_PROFILE_GUIDED AND CMAKE_CXX_COMPILER_ID STREQUAL GNU AND NOT HEXAD_SANITIZER AND NOT CMAKE_CROSSCOMPILING)
  include(cmake/profile_guided.cmake)
endif()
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
