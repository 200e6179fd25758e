find_package(ICU REQUIRED COMPONENTS uc)

target_sources(hexad_sql PRIVATE
  array.cc casts.cc conversion.cc datetime.cc datetime_parser.cc enum_type.cc float.cc integer.cc interval.cc
  interval_parser.cc json.cc numeric.cc system_types.cc text.cc time_of_day.cc time_zone.cc types.cc)
target_link_libraries(hexad_sql PUBLIC absl::strings absl::time PRIVATE ICU::uc)
