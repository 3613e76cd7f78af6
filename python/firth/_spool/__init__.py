"""A writer that keeps its writes on disk until the table has them."""
