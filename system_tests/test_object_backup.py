"""`backup` and `restore` with a real S3 server."""

import re
from collections.abc import Iterator
from pathlib import Path

import pytest

from system_tests.examples import fill_placeholders, read_examples
from system_tests.object_store import (
    ACCESS_KEY_ID,
    BUCKET,
    SECRET_ACCESS_KEY,
    Fault,
    ObjectStore,
    Request,
    run_object_store,
)
from system_tests.support import Devnet
from system_tests.test_set_changes import rotate_last_key

URL = f"s3://{BUCKET}/bank/a"


@pytest.fixture
def store(new_devnet: Devnet, tmp_path: Path) -> Iterator[ObjectStore]:
    """It replaces the host's settings and credentials in the devnet's shell."""
    with run_object_store(tmp_path) as store:
        variables = {
            name: value
            for name, value in new_devnet.environment.items()
            if not name.startswith("AWS_")
        }
        new_devnet.environment = variables | store.environment | {"HOME": str(tmp_path)}
        yield store


def list_backup_arguments(devnet: Devnet, validator: int = 0, url: str = URL) -> list[str]:
    return ["backup", f"--data-directory={devnet.get_data_directory(validator)}", f"--output={url}"]


def list_restore_arguments(devnet: Devnet, name: str) -> list[str]:
    key_path = devnet.get_data_directory(0) / "validator.key"
    return ["restore", f"--backup={URL}", f"--data-directory={name}", f"--key={key_path}"]


def run_kiravale(devnet: Devnet, arguments: list[str]) -> tuple[int, str]:
    """Returns the number of entries that the command reports, and its warnings."""
    result = devnet.run_process(("kiravale", *arguments), 0)
    match = re.search(r"(\d+) verified entries", result.stdout)
    assert match, result
    return int(match[1]), result.stderr


def submit_documents(devnet: Devnet, count: int) -> None:
    """Each has 200 kB, so 84 fill a pack."""
    rows = "".join(f"letter_of_credit,LC-{index},{'x' * 200_000}\n" for index in range(count))
    (devnet.working_directory / "rows.csv").write_text(f"kind,trade_id,payload\n{rows}")
    devnet.run_command("kiravale", "submit", "--file=rows.csv", "--import-id=documents")
    devnet.wait_until_voting(0)


def list_packs(store: ObjectStore) -> list[Path]:
    return sorted(store.directory.glob("bank/a/packs/*"))


def list_writes(store: ObjectStore) -> list[Request]:
    return [request for request in store.requests if request.method != "GET"]


def test_a_validator_rejoins_from_an_extended_backup_with_a_set_change(
    new_devnet: Devnet, store: ObjectStore
) -> None:
    devnet = new_devnet
    first = devnet.submit_record("LC-1", "first")["entry"]
    devnet.wait_until_voting(0)
    first_count, warnings = run_kiravale(devnet, list_backup_arguments(devnet))
    assert first_count > first["position"] and not warnings
    rotate_last_key(devnet)
    devnet.wait_until_voting(0)
    # A listing has at most 1,000 names a page, and these precede the snapshots.
    store.write_objects({f"bank/a/note-{index}": b"x" for index in range(1100)})
    count, warnings = run_kiravale(devnet, [*list_backup_arguments(devnet), "--verify-all=false"])
    assert count > first_count and not warnings and len(list_packs(store)) == 2
    assert any("continuation-token" in request.path for request in store.requests)

    assert run_kiravale(devnet, list_restore_arguments(devnet, "new")) == (count, "")
    config_path = devnet.get_data_directory(0) / "config.toml"
    assert (devnet.working_directory / "new/config.toml").read_text() == config_path.read_text()
    path = devnet.stop_devnet_validator(1)
    arguments = ["restore", f"--backup={URL}", f"--data-directory={path}"]
    assert run_kiravale(devnet, arguments) == (count, "")
    entry = devnet.run_json_command("get", f"--position={first['position']}", f"--from={path}")
    assert entry["entry"] == first
    with devnet.run_validator(1):
        devnet.require_vote(1)

    writes = list_writes(store)
    assert len({request.path for request in writes}) == len(writes) == 5
    for request in writes:
        assert (request.method, request.headers["if-none-match"]) == ("PUT", "*")
        assert "x-amz-checksum-sha256" in request.headers
    content = b"".join(it.read_bytes() for it in store.directory.rglob("*") if it.is_file())
    key = (devnet.get_data_directory(0) / "validator.key").read_text().splitlines()[1]
    assert not any(it.encode() in content for it in [ACCESS_KEY_ID, SECRET_ACCESS_KEY, key])


def test_the_example_of_the_manual(new_devnet: Devnet, store: ObjectStore) -> None:
    new_devnet.wait_until_voting(0)
    (example,) = read_examples("storage.md", "Backups in an object store")
    path = new_devnet.stop_devnet_validator(0)
    values: dict[str, object] = {"/var/lib/kiravale": path, "s3://BUCKET/PREFIX": URL}
    assert "Restored" in new_devnet.run_script(fill_placeholders(example, values))


def test_a_backup_resumes_through_failures_and_repairs_damage(
    new_devnet: Devnet, store: ObjectStore
) -> None:
    devnet = new_devnet
    submit_documents(devnet, 120)
    store.choose_fault = lambda request: (
        Fault(403, "AccessDenied") if "/snapshots/" in request.path else None
    )
    assert "AccessDenied" in devnet.run_failing_command(*list_backup_arguments(devnet))
    error = devnet.run_failing_command(*list_restore_arguments(devnet, "new"), expected_code=6)
    assert "has not completed" in error

    # Each request is throttled once, and the response to each upload is then lost.
    def choose_fault(request: Request) -> Fault | None:
        attempts = [it for it in store.requests if it.path == request.path]
        if len(attempts) == 1:
            return Fault(503, "SlowDown")
        is_lost = request.method == "PUT" and len(attempts) == 2
        return Fault(500, "InternalError", is_performed=True) if is_lost else None

    packs = list_packs(store)
    store.requests.clear()
    store.choose_fault = choose_fault
    count, warnings = run_kiravale(devnet, list_backup_arguments(devnet))
    assert count > 120 and not warnings
    assert not any(pack.name in request.path for pack in packs for request in list_writes(store))

    content = bytearray(packs[0].read_bytes())
    content[len(content) // 2] ^= 1
    store.write_objects({f"bank/a/packs/{packs[0].name}": bytes(content)})
    error = devnet.run_failing_command(*list_restore_arguments(devnet, "new"))
    assert f"{packs[0].name} is damaged" in error
    devnet.wait_until_voting(2)
    count, warnings = run_kiravale(devnet, list_backup_arguments(devnet, validator=2))
    assert f"{packs[0].name} is damaged" in warnings and packs[0].read_bytes() == content
    assert run_kiravale(devnet, list_restore_arguments(devnet, "new")) == (count, "")


@pytest.mark.parametrize("is_edited", [False, True])
def test_a_restore_resumes_from_blocks_that_verify(
    new_devnet: Devnet, store: ObjectStore, is_edited: bool
) -> None:
    devnet, arguments = new_devnet, list_restore_arguments(new_devnet, "new")
    # Opening a ledger reads only the blocks after its checkpoint, which takes 64 MiB.
    submit_documents(devnet, 350 if is_edited else 3)
    run_kiravale(devnet, list_backup_arguments(devnet))
    devnet.wait_until_voting(0)
    count, _ = run_kiravale(devnet, list_backup_arguments(devnet))
    first, *_, last = list_packs(store)
    store.choose_fault = lambda it: Fault(403, "ExpiredToken") if last.name in it.path else None
    assert "repeat the restore to resume it" in devnet.run_failing_command(*arguments)

    store.choose_fault = lambda _: None
    store.requests.clear()
    if is_edited:
        staging_path = devnet.working_directory / "new/ledger/segments/restoring"
        with (staging_path / "ledger/segments/00000000.segment").open("r+b") as segment:
            segment.seek(8_000_000)
            segment.write(b"edited")
        assert "interrupted restore were damaged" in devnet.run_failing_command(*arguments)
    assert run_kiravale(devnet, arguments) == (count, "")
    assert any(first.name in request.path for request in store.requests) == is_edited
    assert f"All {count} entries" in devnet.run_command("kiravale", "audit", "verify", "new")


def test_wrong_settings_are_named_without_a_credential(
    new_devnet: Devnet, store: ObjectStore
) -> None:
    devnet, environment = new_devnet, new_devnet.environment
    devnet.wait_until_voting(0)

    def describe_failure(url: str = URL, **variables: str) -> str:
        devnet.environment = environment | variables
        error = devnet.run_failing_command(*list_backup_arguments(devnet, url=url))
        assert not re.search(f"{ACCESS_KEY_ID}|{SECRET_ACCESS_KEY}|hunter2", error), error
        return error

    assert "needs credentials" in describe_failure(AWS_SECRET_ACCESS_KEY="")
    assert "AWS_ALLOW_HTTP" in describe_failure(AWS_ALLOW_HTTP="false")
    endpoint = environment["AWS_ENDPOINT_URL"].replace("//", "//id:hunter2@")
    assert "AWS_ENDPOINT_URL" in describe_failure(AWS_ENDPOINT_URL=endpoint)
    assert not store.requests
    assert "SignatureDoesNotMatch" in describe_failure(AWS_SECRET_ACCESS_KEY="hunter2")
    assert "NoSuchBucket" in describe_failure("s3://absent/a")
    store.write_objects({"used/report.pdf": b"x"})
    assert "neither empty nor a backup" in describe_failure(f"s3://{BUCKET}/used")
    store.choose_fault = lambda _: Fault(403, "SignatureDoesNotMatch")
    assert "x-amz-security-token" in describe_failure(AWS_SESSION_TOKEN="hunter2")
    assert not list_writes(store)

    store.choose_fault = lambda _: None
    path = devnet.working_directory / "credentials"
    path.write_text(
        f"[backup]\naws_access_key_id = {ACCESS_KEY_ID}\n"
        f"aws_secret_access_key = {SECRET_ACCESS_KEY}\n"
    )
    devnet.environment = environment | {
        "AWS_SECRET_ACCESS_KEY": "",
        "AWS_SHARED_CREDENTIALS_FILE": str(path),
        "AWS_PROFILE": "backup",
    }
    assert run_kiravale(devnet, list_backup_arguments(devnet))[0] > 0
