"""The failed calls of ordered mode whose task has received no error.

Another task may read every outcome, so the submitting task's new records are refused until the
failed ones are submitted again.
"""

import asyncio
import itertools
import math
from collections import OrderedDict
from collections.abc import Reversible
from contextvars import ContextVar
from dataclasses import dataclass, field
from heapq import heappop, heappush
from uuid import UUID
from weakref import WeakKeyDictionary, WeakSet, WeakValueDictionary

#: A batch of up to this many records can be repeated as a whole.
_MAX_RECORDED_ID_COUNT = 1 << 16

#: The blocking client runs each call in a new task, for which its calling thread stands.
calling_thread: ContextVar[object] = ContextVar("calling_thread", default=None)


def get_current_task(loop: asyncio.AbstractEventLoop) -> object:
    """Returns `None` in a callback of `loop`."""
    return calling_thread.get() or asyncio.current_task(loop)


@dataclass(order=True)
class _FailedRecord:
    #: Its index in the order of records.
    rank: int
    is_retried: bool = False
    #: Whether a refused call for its id has returned a future.
    has_future: bool = False
    #: The tasks that list it. One that has received an error is no longer referenced.
    owners: WeakSet["_TaskFailures"] = field(default_factory=WeakSet, compare=False)


@dataclass(eq=False)
class _TaskFailures:
    #: A heap.
    records: list[_FailedRecord] = field(default_factory=list)
    #: The ranks of the task's calls that were cancelled before they returned a future.
    cancelled_ranks: set[int] = field(default_factory=set)
    #: That of the task's last failed call.
    generation: int = 0


class FailedCalls:
    def __init__(self) -> None:
        #: Counts the failures of the chain.
        self.generation = 0
        self._tasks = WeakKeyDictionary[object, _TaskFailures]()
        self._records = WeakValueDictionary[UUID, _FailedRecord]()
        #: For each pending retry, the tasks that listed its id. They list it again if it fails.
        self._retries: dict[UUID, WeakSet[_TaskFailures]] = {}
        self._ranks = itertools.count(1)
        #: The most recently recorded ids, whose repetition passes no record.
        self._recorded_ids = OrderedDict[UUID, None]()

    def add_failure(self, calls: Reversible[tuple[object, UUID]]) -> None:
        """Adds the `calls` of one failure. They were pending, so they precede all others."""
        self.generation += 1
        for task, request_id in reversed(calls):
            self._insert_call(task, request_id, -next(self._ranks))

    def add_refusal(self, task: object, request_id: UUID) -> None:
        self._insert_call(task, request_id, next(self._ranks))

    def mark_cancelled(self, task: object, request_id: UUID) -> None:
        if (record := self._records.get(request_id)) and (failures := self._tasks.get(task)):
            failures.cancelled_ranks.add(record.rank)

    def mark_future_returned(self, request_id: UUID) -> None:
        if record := self._records.get(request_id):
            record.has_future = True

    def has_cancelled_call(self, task: object) -> bool:
        """Returns whether the first failed record of `task` is its own cancelled call.

        It is `False` while a refused record has a future, whose reader may still repeat it.
        """
        record = self._find_first_record(task)
        if record is None or record.rank not in self._tasks[task].cancelled_ranks:
            return False
        return not any(it.has_future and not it.is_retried for it in self._tasks[task].records)

    def _find_first_record(self, task: object) -> _FailedRecord | None:
        records = failures.records if (failures := self._tasks.get(task)) else []
        while records and records[0].is_retried:
            heappop(records)
        return records[0] if records else None

    def _insert_call(self, task: object, request_id: UUID, rank: int) -> None:
        if request_id in self._recorded_ids:
            return
        record = self._records.setdefault(request_id, _FailedRecord(rank))
        earlier_owners = self._retries.pop(request_id, ())
        for failures in {self._tasks.setdefault(task, _TaskFailures()), *earlier_owners}:
            heappush(failures.records, record)
            record.owners.add(failures)
            failures.generation = self.generation

    def admit_call(self, task: object, request_id: UUID) -> bool:
        """Returns `False` if `request_id` would pass a failed record of `task`."""
        record = self._records.get(request_id)
        first_record, rank = self._find_first_record(task), record.rank if record else math.inf
        if first_record and first_record.rank < rank and request_id not in self._recorded_ids:
            return False
        if record:
            self._records.pop(request_id).is_retried = True
            self._retries[request_id] = record.owners
        return True

    def add_recorded_id(self, request_id: UUID) -> None:
        self._retries.pop(request_id, None)
        self._recorded_ids[request_id] = None
        if len(self._recorded_ids) > _MAX_RECORDED_ID_COUNT:
            self._recorded_ids.popitem(last=False)

    def release_task(self, task: object, generation: int, keeps_retries: bool) -> None:
        """Forgets the failed calls of `task`, unless one is later than `generation`.

        With `keeps_retries`, a pending retry that fails stops `task` again.
        """
        if task not in self._tasks or (failures := self._tasks[task]).generation > generation:
            return
        if not keeps_retries:
            del self._tasks[task]
            return
        for record in failures.records:
            if not record.is_retried:
                record.owners.discard(failures)
        failures.records.clear()
        failures.cancelled_ranks.clear()

    def clear_calls(self) -> None:
        self._tasks.clear()
