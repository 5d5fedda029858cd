"""The client across forks, signals, green threads, event loops, garbage collection and exit."""

import asyncio
import gc
import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from devnet import TIMEOUT_S, Devnet, wait_until
from kiravale import (
    AsyncClient,
    Client,
    ClientConfig,
    ClosedError,
    CommitCertificate,
    EntryKind,
    Record,
    Signer,
    SignerError,
)

PROLOGUE = """
import asyncio, os, signal, sys, threading, time
from kiravale import *

consortium = Consortium.read_files(os.environ["KIRAVALE_GENESIS"])
signer = Signer.read_key_file(os.environ["KIRAVALE_KEY"])
if sys.argv[1] == "callback":
    signer = Signer(signer.public_key, signer.sign_message)

def build_record():
    return Record(EntryKind.PAYMENT_RELEASE, "LC-1", b"paid")
"""


@pytest.fixture(params=["key_file", "callback"])
def signer_type(request: pytest.FixtureRequest) -> str:
    return str(request.param)


def build_signer(devnet: Devnet, signer_type: str) -> Signer:
    signer = devnet.read_signer()
    return signer if signer_type == "key_file" else Signer(signer.public_key, signer.sign_message)


def build_record() -> Record:
    return Record(EntryKind.PAYMENT_RELEASE, "LC-1", b"paid")


def run_program(devnet: Devnet, signer_type: str, source: str, first_line: str = "") -> str:
    """Returns the output of a program that must exit with 0 and print no warning."""
    result = subprocess.run(
        [sys.executable, "-c", first_line + PROLOGUE + source, signer_type],
        env=devnet.build_environment(),
        capture_output=True,
        text=True,
        timeout=TIMEOUT_S,
    )
    assert (result.returncode, result.stderr) == (0, "")
    return result.stdout.strip()


def test_forked_children_create_clients_while_the_parent_submits(
    devnet: Devnet, signer_type: str
) -> None:
    source = """
client, is_stopped = Client(consortium, signer), threading.Event()
entries = client.follow(client.submit(build_record()).entry.position)

def submit_records():
    while not is_stopped.is_set():
        client.submit_many([build_record() for _ in range(20)], 60)

(thread := threading.Thread(target=submit_records)).start()
for _ in range(30):
    if not (child := os.fork()):
        try:
            next(entries)
        except ClosedError as error:
            assert "fork" in str(error)
            del entries, client
            Client(consortium, signer).submit(build_record())
            sys.exit(0)
        sys.exit(1)
    assert os.waitpid(child, 0)[1] == 0
is_stopped.set()
thread.join()
print(next(entries).request.payload)
"""
    assert run_program(devnet, signer_type, source) == "b'paid'"


def test_a_signal_handler_may_use_and_close_the_client_at_any_line_of_a_call(
    devnet: Devnet, signer_type: str
) -> None:
    source = """
import itertools

def handle_signal(*_):
    client.submit(build_record())
    client.close()

def trace_line(frame, event, argument):
    if next(line_numbers) == signal_line:
        signal.raise_signal(signal.SIGTERM)
    return trace_line

signal.signal(signal.SIGTERM, handle_signal)
outcomes = set()
for signal_line in itertools.count():
    client, line_numbers = Client(consortium, signer), itertools.count()
    sys.settrace(trace_line)
    try:
        outcomes.add(type(client.submit(build_record())).__name__)
    except ClosedError:
        outcomes.add("ClosedError")
    sys.settrace(None)
    if next(line_numbers) <= signal_line:
        break
print(*sorted(outcomes))
"""
    assert run_program(devnet, signer_type, source) == "ClosedError CommitCertificate"


@pytest.mark.parametrize(
    "call",
    ["next(client.follow(1 << 40))", "asyncio.run(async_client.follow(1 << 40).__anext__())"],
)
def test_ctrl_c_interrupts_a_call_and_leaves_the_client_usable(
    devnet: Devnet, signer_type: str, call: str
) -> None:
    source = f"""
signal.signal(signal.SIGINT, signal.default_int_handler)
client, async_client = Client(consortium, signer), AsyncClient(consortium, signer)
try:
    threading.Timer(0.5, os.kill, [os.getpid(), signal.SIGINT]).start()
    {call}
except KeyboardInterrupt:
    print(bool(client.submit(build_record()) and asyncio.run(async_client.submit(build_record()))))
"""
    assert run_program(devnet, signer_type, source) == "True"


@pytest.mark.parametrize("is_patched_before_import", [False, True])
def test_green_threads_run_while_others_wait(
    devnet: Devnet, signer_type: str, is_patched_before_import: bool
) -> None:
    patch = "import gevent.monkey; gevent.monkey.patch_all(ssl=False)"
    source = """
shared_client = Client(consortium, signer)
follower = gevent.spawn(next, shared_client.follow(1 << 40))

def submit_records():
    with Client(consortium, signer) as client:
        return [it.submit(build_record()).entry.position for it in [client, shared_client]]

greenlets = [gevent.spawn(submit_records) for _ in range(20)]
print(len({position for it in greenlets for position in it.get()}), follower.ready())
"""
    arguments = (source, patch) if is_patched_before_import else (patch + source, "")
    assert run_program(devnet, signer_type, *arguments) == "40 False"


def test_the_interpreter_exits_during_calls_and_an_exit_handler_can_submit(
    devnet: Devnet, signer_type: str
) -> None:
    source = """
import atexit

client = Client(consortium, signer)

def submit_records():
    while True:
        client.submit_many([build_record() for _ in range(50)])

for _ in range(4):
    threading.Thread(target=submit_records, daemon=True).start()
asyncio.run(AsyncClient(consortium, signer).start_submission(build_record()))
atexit.register(lambda: print(client.submit(build_record()).entry.request.payload))
"""
    for _ in range(5):
        assert run_program(devnet, signer_type, source) == "b'paid'"


def test_a_loop_that_closes_before_a_signing_task_starts_causes_no_warning(devnet: Devnet) -> None:
    source = """
import gc

client, loop = AsyncClient(consortium, signer), asyncio.new_event_loop()
call = loop.create_task(client.submit(build_record()))
call._log_destroy_pending = False
while len(asyncio.all_tasks(loop)) < 2:
    loop.stop()
    loop.run_forever()
loop.close()
print(asyncio.run(client.submit(build_record())).entry.request.payload)
gc.collect()
"""
    assert run_program(devnet, "callback", source) == "b'paid'"


def test_a_task_factory_that_wraps_coroutines_does_not_stop_the_callback(devnet: Devnet) -> None:
    source = """
def create_wrapped_task(loop, coroutine, **options):
    async def await_coroutine():
        return await coroutine

    return asyncio.Task(await_coroutine(), loop=loop, **options)

async def submit_record():
    asyncio.get_running_loop().set_task_factory(create_wrapped_task)
    return await AsyncClient(consortium, signer).submit(build_record())

print(asyncio.run(submit_record()).entry.request.payload)
"""
    assert run_program(devnet, "callback", source) == "b'paid'"


def test_several_event_loops_share_a_client_or_fail_at_once(
    devnet: Devnet, signer_type: str
) -> None:
    client = AsyncClient(devnet.read_consortium(), build_signer(devnet, signer_type))

    def submit_on_new_loop(_: int) -> int:
        return asyncio.run(
            asyncio.wait_for(client.submit(build_record()), TIMEOUT_S)
        ).entry.position

    assert len(set(map(submit_on_new_loop, range(3)))) == 3
    if signer_type == "key_file":
        with ThreadPoolExecutor(8) as pool:
            assert len(set(pool.map(submit_on_new_loop, range(400)))) == 400
        return

    async def submit_on_two_loops() -> None:
        await client.submit(build_record())
        with pytest.raises(RuntimeError, match="runs on another thread's event loop"):
            await asyncio.to_thread(submit_on_new_loop, 0)

    asyncio.run(submit_on_two_loops())


def test_a_new_event_loop_finishes_the_signature_of_a_stopped_one(devnet: Devnet) -> None:
    signer, record, is_signing = devnet.read_signer(), build_record(), asyncio.Event()

    async def sign_message(message: bytes) -> bytes:
        if not is_signing.is_set():
            is_signing.set()
            await asyncio.Event().wait()
        return await signer.sign_message(message)

    arguments = devnet.read_consortium(), Signer(signer.public_key, sign_message)
    client = AsyncClient(*arguments, ClientConfig(is_ordered=True))
    with asyncio.Runner() as runner:
        first = runner.get_loop().create_task(client.submit(record))
        runner.run(is_signing.wait())
        second = asyncio.run(asyncio.wait_for(client.submit(build_record()), TIMEOUT_S))
        assert runner.run(asyncio.wait_for(first, TIMEOUT_S)).entry.position < second.entry.position


@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_unreferenced_clients_release_their_descriptors_and_threads(
    devnet: Devnet, signer_type: str, is_asynchronous: bool
) -> None:
    """A validator accepts 128 connections of one key."""
    arguments = devnet.read_consortium(), build_signer(devnet, signer_type)

    def list_resources() -> set[str]:
        return {
            f"{name}/{it}" for name in ["fd", "task"] for it in os.listdir(f"/proc/self/{name}")
        }

    def submit_with_new_client() -> None:
        if is_asynchronous:
            runner.run(asyncio.wait_for(AsyncClient(*arguments).submit(build_record()), TIMEOUT_S))
        else:
            Client(*arguments).submit(build_record(), TIMEOUT_S)

    def are_released() -> bool:
        runner.run(asyncio.sleep(0))
        return len(list_resources()) <= initial_count

    with asyncio.Runner() as runner:
        devnet.open_client().close()
        initial_count = len(list_resources())
        gc.disable()
        try:
            for _ in range(140):
                submit_with_new_client()
            wait_until(are_released)
        finally:
            gc.enable()


def test_a_pending_submission_keeps_its_client_open(devnet: Devnet, signer_type: str) -> None:
    async def submit_record() -> CommitCertificate:
        arguments = devnet.read_consortium(), build_signer(devnet, signer_type)
        outcome = await AsyncClient(*arguments).start_submission(build_record())
        gc.collect()
        return await asyncio.wait_for(outcome, TIMEOUT_S)

    assert asyncio.run(submit_record()).entry.request.payload == b"paid"


def test_close_fails_the_calls_of_other_threads(devnet: Devnet) -> None:
    with ThreadPoolExecutor() as pool, devnet.open_client() as client:
        read = pool.submit(next, client.follow(1 << 40))
        client.submit(build_record(), TIMEOUT_S)
    assert isinstance(read.exception(), ClosedError)


def test_a_blocked_signer_delays_neither_a_timeout_nor_close(devnet: Devnet) -> None:
    may_return = threading.Event()
    signer = Signer(devnet.read_signer().public_key, lambda _: bytes(may_return.wait()))
    with Client(devnet.read_consortium(), signer) as client, pytest.raises(TimeoutError):
        client.submit(build_record(), timeout_s=0.2)
    may_return.set()


def test_cancelling_a_call_cancels_its_signature(devnet: Devnet) -> None:
    async def cancel_submission() -> None:
        signature, is_signing = asyncio.Future[bytes](), asyncio.Event()

        def sign_message(_: bytes) -> asyncio.Future[bytes]:
            is_signing.set()
            return signature

        signer = Signer(devnet.read_signer().public_key, sign_message)
        async with AsyncClient(devnet.read_consortium(), signer) as client:
            submission = asyncio.create_task(client.submit(build_record()))
            await is_signing.wait()
            submission.cancel()
            await asyncio.wait([signature], timeout=TIMEOUT_S)
            assert signature.cancelled()

    asyncio.run(cancel_submission())


def test_a_signer_error_has_the_exception_of_the_callback_as_its_cause(devnet: Devnet) -> None:
    signer = Signer(devnet.read_signer().public_key, lambda _: bytes(1 // 0))
    with Client(devnet.read_consortium(), signer) as client, pytest.raises(SignerError) as error:
        client.submit(build_record())
    assert isinstance(error.value.__cause__, ZeroDivisionError)


@pytest.mark.parametrize("max_pending_requests", [3, 4096])
def test_a_batch_signs_a_limited_number_of_records_concurrently(
    devnet: Devnet, max_pending_requests: int
) -> None:
    signer, active_messages, active_counts = devnet.read_signer(), set[bytes](), []

    async def sign_message(message: bytes) -> bytes:
        if b"kiravale/request/" in message:
            active_messages.add(message)
        active_counts.append(len(active_messages))
        await asyncio.sleep(0.01)
        active_messages.discard(message)
        return await signer.sign_message(message)

    config = ClientConfig(max_pending_requests=max_pending_requests)
    with Client(
        devnet.read_consortium(), Signer(signer.public_key, sign_message), config
    ) as client:
        assert len(client.submit_many([build_record() for _ in range(300)], TIMEOUT_S)) == 300
    assert 1 < max(active_counts) <= min(64, max_pending_requests)
