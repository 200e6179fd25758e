pkg_check_modules(LIBPQ REQUIRED IMPORTED_TARGET libpq)

add_subdirectory(bench)
add_subdirectory(local)
