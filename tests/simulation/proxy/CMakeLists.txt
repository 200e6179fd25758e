# Session proxies and SQL servers on the simulated cluster.
hexad_add_test(simulated_proxy_test
  SOURCES failover_test.cc proxied_cluster.cc random_faults_test.cc session_test.cc sql_history.cc
  LIBRARIES hexad_proxy hexad_server_test_support hexad_simulated_cluster)
