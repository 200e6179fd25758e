hexad_add_library(sql
  SOURCES session.h
  LIBRARIES hexad_engine)
