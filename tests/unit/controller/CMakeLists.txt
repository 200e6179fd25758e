hexad_add_test(controller_test
  SOURCES controller_test.cc fake_cluster.cc lag_status_test.cc planning_test.cc
  LIBRARIES hexad_controller hexad_simulation)
add_test(NAME KnownIssue.RepairWaitsWhileTwoSitesAreDisconnected
  COMMAND controller_test --gtest_also_run_disabled_tests --gtest_filter=*ThirdSiteRepairsIfTwoSitesAreDisconnected)
set_tests_properties(KnownIssue.RepairWaitsWhileTwoSitesAreDisconnected PROPERTIES
  PASS_REGULAR_EXPRESSION "no repair while two sites are disconnected")
