"""A lock that a forked process can use."""

import os
import threading


class ProcessLock:
    """Has a lock for each process, because a fork copies a lock in its held state."""

    def __init__(self) -> None:
        self._locks_by_process_id: dict[int, threading.Lock] = {}

    def __enter__(self) -> None:
        self._locks_by_process_id.setdefault(os.getpid(), threading.Lock()).acquire()

    def __exit__(self, *exception_info: object) -> None:
        self._locks_by_process_id[os.getpid()].release()
