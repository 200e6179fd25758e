hexad_add_library(storage
  SOURCES storage_node.h
  LIBRARIES hexad_metadata)
