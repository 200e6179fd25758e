# find_package(hexad) defines hexad::volume, which brings hexad::metadata, hexad::protocol and hexad::runtime.
include(${CMAKE_CURRENT_LIST_DIR}/dependencies.cmake)
find_package(prometheus-cpp REQUIRED)
pkg_check_modules(URING REQUIRED IMPORTED_TARGET liburing)
include(${CMAKE_CURRENT_LIST_DIR}/hexad-targets.cmake)
