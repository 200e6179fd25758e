"""Runs Hexad, the floor and the PostgreSQL peer on separate machines. See bench/README.md."""
