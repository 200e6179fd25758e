hexad_add_library(metadata
  SOURCES key_value_store.h
  LIBRARIES hexad_protocol)
