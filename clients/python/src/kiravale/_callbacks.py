"""Runs the signing callback at the request of the native client."""

import asyncio
import threading
import weakref
from functools import partial

from kiravale._blocking import wait_for_events
from kiravale._native import Mailbox, SigningRequest
from kiravale._operations import EventKind, Session
from kiravale.errors import SignerError


class CallbackRunner:
    """It ends when its session closes, and does not keep that alive."""

    def __init__(self, session: Session, mailbox: Mailbox) -> None:
        self._get_session, self._mailbox = weakref.ref(session), mailbox
        self._get_signer = weakref.ref(session.signer)
        self._signing_tasks: dict[int, tuple[SigningRequest, asyncio.Task[None]]] = {}
        self._loop: asyncio.AbstractEventLoop | None = None
        self._loop_change_lock = threading.Lock()
        self._is_closed = asyncio.Event()

    def attach_to_loop(self, loop: asyncio.AbstractEventLoop) -> None:
        """Moves to `loop`, with the signatures that the previous loop has left unfinished."""
        if loop is self._loop or self._mailbox.is_closed():
            return
        with self._loop_change_lock:
            if self._loop and self._loop.is_running():
                raise RuntimeError(
                    "the signing callback of this AsyncClient runs on another thread's event loop; "
                    "create a client for each loop, or use Client"
                )
            self._loop = loop
        loop.add_reader(self._mailbox.fileno(), self._handle_readable, loop)
        for request_id, (request, _) in list(self._signing_tasks.items()):
            self._start_task(loop, request_id, request)

    def start_thread(self) -> None:
        arguments = [threading.get_native_id()]
        threading.Thread(
            target=self._run_thread, args=arguments, name="kiravale", daemon=True
        ).start()

    def _run_thread(self, creator_native_id: int) -> None:
        async def run_on_loop() -> None:
            self.attach_to_loop(asyncio.get_running_loop())
            await self._is_closed.wait()

        if threading.get_native_id() != creator_native_id:
            asyncio.run(run_on_loop())
            return
        # This is a green thread. All others of its OS thread would see an event loop as their own.
        while self._handle_events(None):
            wait_for_events(self._mailbox)

    def _handle_readable(self, loop: asyncio.AbstractEventLoop) -> None:
        if loop is not self._loop:
            loop.remove_reader(self._mailbox.fileno())
        elif not self._handle_events(loop):
            loop.remove_reader(self._mailbox.fileno())
            self._is_closed.set()

    def _handle_events(self, loop: asyncio.AbstractEventLoop | None) -> bool:
        """Returns whether more events can follow."""
        if self._mailbox.is_closed():
            for _, task in self._signing_tasks.values():
                task.cancel()
            return False
        for request_id, kind, value in self._mailbox.take_events():
            if kind == EventKind.SIGNING_CANCELLED:
                if request_id in self._signing_tasks:
                    self._signing_tasks[request_id][1].cancel()
            elif loop:
                self._start_task(loop, request_id, value)
            else:
                self._sign_without_loop(value)
        return True

    def _start_task(
        self, loop: asyncio.AbstractEventLoop, request_id: int, request: SigningRequest
    ) -> None:
        async def sign_after_first_step() -> None:
            await asyncio.sleep(0)
            await self._sign_request(request)

        # `loop` may close before it runs the task. The next loop then repeats the request, so
        # Python must report neither a coroutine that never started nor a pending task.
        coroutine = sign_after_first_step()
        coroutine.send(None)
        # A task factory may await the coroutine, which Python refuses for one that has started.
        task = asyncio.Task(coroutine, loop=loop)
        task._log_destroy_pending = False  # type: ignore[attr-defined]
        task.add_done_callback(partial(self._remove_task, request_id, request))
        self._signing_tasks[request_id] = request, task

    async def _sign_request(self, request: SigningRequest) -> None:
        try:
            if signer := self._get_signer():
                request.set_signature(await signer.sign_message(request.message))
        except SignerError as error:
            if session := self._get_session():
                session.last_signer_error = error
            request.set_error(str(error))

    def _remove_task(self, request_id: int, request: SigningRequest, _: object) -> None:
        self._signing_tasks.pop(request_id, None)
        request.set_error("the signing callback was cancelled")

    def _sign_without_loop(self, request: SigningRequest) -> None:
        coroutine = self._sign_request(request)
        for _ in coroutine.__await__():
            request.set_error("the signing callback needs an event loop, which green threads lack")
            break
        coroutine.close()
