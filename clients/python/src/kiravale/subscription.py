"""The iterators of `subscribe` and `follow`.

They are no generators, because an exception would end one. After a timeout, a cancellation or an
error, the next call continues with the first item that was not returned.
"""

from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from typing import Generic, TypeVar

from kiravale import _native
from kiravale._blocking import compute_deadline, run_operation
from kiravale._operations import Operation, Session
from kiravale.errors import ClosedError
from kiravale.results import SubscriptionUpdate

T = TypeVar("T")


class Cursor(Generic[T]):
    """The position of an iterator in the updates, and in the items of the last update."""

    def __init__(
        self,
        session: Session,
        subscription: _native.Subscription,
        split_update: Callable[[SubscriptionUpdate], Sequence[T]],
    ) -> None:
        self.session, self._subscription, self._split_update = session, subscription, split_update
        #: The index of the next update, and the remaining items of the last. One assignment
        #: replaces both, so that a `KeyboardInterrupt` cannot skip or repeat an update.
        self.state: tuple[int, Iterator[T]] = (0, iter(()))
        self.is_closed = False

    def request_update(self, index: int) -> Operation[SubscriptionUpdate]:
        return self.session.receive_update(self._subscription, index)

    def store_update(self, index: int, update: SubscriptionUpdate) -> None:
        state = (index + 1, iter(self._split_update(update)))
        # A concurrent reader may have stored it.
        if self.state[0] == index:
            self.state = state

    def has_ended(self) -> bool:
        return self.is_closed or self._subscription.is_finished()

    def close(self) -> None:
        self.is_closed = True
        self._subscription.close()


class Subscription(Iterator[T]):
    """It ends only after `close`, or at `until`."""

    def __init__(self, cursor: Cursor[T], timeout_s: float | None) -> None:
        self._cursor, self._timeout_s = cursor, timeout_s

    def __next__(self) -> T:
        cursor = self._cursor
        while not cursor.is_closed:
            index, items = cursor.state
            for item in items:
                return item
            operation, deadline = cursor.request_update(index), compute_deadline(self._timeout_s)
            try:
                cursor.store_update(index, run_operation(cursor.session, operation, deadline))
            except ClosedError:
                if not cursor.has_ended():
                    raise
                cursor.close()
        raise StopIteration

    def close(self) -> None:
        self._cursor.close()


class AsyncSubscription(AsyncIterator[T]):
    """It ends only after `aclose`, or at `until`."""

    def __init__(
        self,
        cursor: Cursor[T],
        run_operation: Callable[[Operation[SubscriptionUpdate]], Awaitable[SubscriptionUpdate]],
    ) -> None:
        self._cursor, self._run_operation = cursor, run_operation

    async def __anext__(self) -> T:
        cursor = self._cursor
        while not cursor.is_closed:
            index, items = cursor.state
            for item in items:
                return item
            try:
                cursor.store_update(index, await self._run_operation(cursor.request_update(index)))
            except ClosedError:
                if not cursor.has_ended():
                    raise
                cursor.close()
        raise StopAsyncIteration

    async def aclose(self) -> None:
        self._cursor.close()
