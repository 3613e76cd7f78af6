"""Judges a record. docs/guarantees.md gives the promise behind each name, such as P1 or W2."""
