"""Stock clients that use a cluster and record what they send and get. None judges."""
