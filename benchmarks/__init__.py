"""Runs slotkv and its peers side by side. See docs/benchmarking.md."""
