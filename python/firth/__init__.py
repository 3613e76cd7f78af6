"""The Python client of Firth.

with firth.Client("http://127.0.0.1:8471") as client:
    events = client.writer("fleet.events")
    events.write([{"robot_id": "robot-17", "speed": 1.5}])
"""

from firth._client import Client
from firth._errors import FirthError
from firth._follower import Follower
from firth._imports import Attempt, BadRow, BulkImport, ImportStatus
from firth._receipt import Part, Receipt, RescuedRow
from firth._spool.writer import RefusedWrite, SpooledWriter
from firth._writer import Writer

__all__ = [
    "Attempt",
    "BadRow",
    "BulkImport",
    "Client",
    "FirthError",
    "Follower",
    "ImportStatus",
    "Part",
    "Receipt",
    "RefusedWrite",
    "RescuedRow",
    "SpooledWriter",
    "Writer",
]
