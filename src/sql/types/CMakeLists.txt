find_package(ICU REQUIRED COMPONENTS uc)

target_sources(hexad_sql PRIVATE
  casts.cc conversion.cc datetime.cc datetime_parser.cc float.cc integer.cc numeric.cc text.cc time_zone.cc types.cc)
target_link_libraries(hexad_sql PUBLIC absl::strings absl::time PRIVATE ICU::uc)
