hexad_add_test(sql_types_test
  SOURCES copy_format_test.cc row_codec_test.cc types_test.cc
  LIBRARIES hexad_sql)
