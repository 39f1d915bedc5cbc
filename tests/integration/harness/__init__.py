"""Drivers for real slotkv processes, shared by the integration tests."""
