"""The benchmark suite behind scripts/bench. It drives clusters through tests/integration/harness."""
