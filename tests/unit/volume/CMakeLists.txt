hexad_add_test(volume_test
  SOURCES availability_test.cc durability_tracker_test.cc read_point_test.cc tail_analysis_test.cc
  LIBRARIES hexad_simulation hexad_volume)
