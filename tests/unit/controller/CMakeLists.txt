hexad_add_test(controller_test
  SOURCES controller_test.cc fake_cluster.cc planning_test.cc
  LIBRARIES hexad_controller hexad_simulation)
