"""The cluster under test: its addresses, its processes and their faults."""
