"""Decides when and where each test on real processes runs. See journal/decisions/test_time.md."""
