hexad_add_library(volume
  SOURCES volume.h
  LIBRARIES hexad_metadata)
