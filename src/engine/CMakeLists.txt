hexad_add_library(engine
  SOURCES engine.h
  LIBRARIES hexad_volume)
