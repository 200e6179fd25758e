hexad_add_library(sql
  SOURCES copy_format.cc row_codec.cc
  LIBRARIES hexad_engine)
add_subdirectory(types)
