hexad_add_test(controller_test
  SOURCES controller_test.cc fake_cluster.cc lag_status_test.cc planning_test.cc
  LIBRARIES hexad_controller hexad_simulation)
