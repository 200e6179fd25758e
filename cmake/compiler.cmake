set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

# GCC 12 reports false -Wrestrict warnings in std::string (GCC bug 105329).
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -fno-omit-frame-pointer
                    $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)
# Clang 19 reports a deprecated declaration inside the std::stable_sort of libstdc++ 12.
add_compile_options($<$<CXX_COMPILER_ID:Clang>:-Wno-deprecated-declarations>)

if(HEXAD_SANITIZER)
  set(CMAKE_CXX_FLAGS_RELEASE "-O1 -g1 -DNDEBUG")
  add_compile_options(-fsanitize=${HEXAD_SANITIZER} -fno-sanitize-recover=all
                      $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
  add_link_options(-fsanitize=${HEXAD_SANITIZER})
  if(CMAKE_CXX_COMPILER_ID STREQUAL Clang AND HEXAD_SANITIZER MATCHES address)
    # Only GCC defines this macro, which enables the fibers' annotations.
    add_compile_definitions(__SANITIZE_ADDRESS__)
  endif()
endif()

find_program(HEXAD_CCACHE ccache)
if(HEXAD_CCACHE)
  # Relative paths let the checkouts on one machine share their results.
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${HEXAD_CCACHE})
endif()
find_program(HEXAD_MOLD mold)
if(HEXAD_MOLD)
  add_link_options(-fuse-ld=mold)
endif()
