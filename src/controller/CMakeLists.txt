hexad_add_library(controller
  SOURCES controller.h
  LIBRARIES hexad_metadata)
