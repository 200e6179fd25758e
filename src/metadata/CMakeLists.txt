hexad_add_library(metadata
  SOURCES key_value_store.h
  PROTOS records.proto
  LIBRARIES hexad_protocol)
