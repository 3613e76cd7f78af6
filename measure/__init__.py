"""The scripts behind docs/performance.md. Run one from the checkout: python -m measure.NAME."""

import sys
from pathlib import Path

# They start their clusters as the tests do, and use the checkout's own Python client.
sys.path[:0] = [str(Path(__file__).resolve().parent.parent / name) for name in ("tests", "python")]
