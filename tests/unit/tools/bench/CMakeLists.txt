hexad_add_test(bench_test
  SOURCES ledger_test.cc ledger_verifier_test.cc pipeline_test.cc statistics_test.cc
  LIBRARIES hexad_bench)
