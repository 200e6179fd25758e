hexad_add_library(controller
  SOURCES controller.h
  PROTOS controller.proto
  LIBRARIES hexad_metadata)
