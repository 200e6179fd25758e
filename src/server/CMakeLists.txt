hexad_add_library(server
  SOURCES server.h
  LIBRARIES hexad_sql)
