cmake_minimum_required(VERSION 3.25)
project(page_store LANGUAGES C CXX)

if(NOT TARGET hexad::volume)
  find_package(hexad REQUIRED)
endif()
add_executable(page_store page_store.cc)
target_link_libraries(page_store PRIVATE hexad::volume)
