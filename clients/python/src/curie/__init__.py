"""The client of Curie. docs/python-client.md in Curie's manual describes it."""

from .client import Client
from .errors import CurieError
from .failover import FailoverEvent
from .feed import Change, ChangePage
from .frames import to_data_frame
from .history import History, HistoryEntry, PartialRevertError, RevertResult
from .index import Counts, Group, Index
from .pacing import LoadPacer
from .record import Candidate, Record
from .snapshot import Snapshot
from .table import Table
from .writes import Delete, Update, WriteResult

__all__ = [
    "Candidate",
    "Change",
    "ChangePage",
    "Client",
    "Counts",
    "CurieError",
    "Delete",
    "FailoverEvent",
    "Group",
    "History",
    "HistoryEntry",
    "Index",
    "LoadPacer",
    "PartialRevertError",
    "Record",
    "RevertResult",
    "Snapshot",
    "Table",
    "Update",
    "WriteResult",
    "to_data_frame",
]
