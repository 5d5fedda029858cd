"""Edits below a file system that accepts O_DIRECT and still reads its page cache."""

import mmap
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from system_tests.expected_failures import mark_open_bug, require_promise
from system_tests.support import Devnet, wait_until
from system_tests.test_monitoring import run_doctor

BLOCK_BYTES = 4096

pytestmark = pytest.mark.skipif(not os.path.exists("/dev/loop-control"), reason="no loop device")


def overwrite_blocks(image_path: Path, content: bytes) -> int:
    """Overwrites each block of the image that holds a block of `content`, and returns the count."""
    padded = content + bytes(-len(content) % BLOCK_BYTES)
    blocks = {padded[start : start + BLOCK_BYTES] for start in range(0, len(padded), BLOCK_BYTES)}
    blocks.discard(bytes(BLOCK_BYTES))
    with image_path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as image:
        starts = range(0, len(image), BLOCK_BYTES)
        found_starts = [start for start in starts if image[start : start + BLOCK_BYTES] in blocks]
        for start in found_starts:
            image[start : start + BLOCK_BYTES] = b"\xa5" * BLOCK_BYTES
    return len(found_starts)


@contextmanager
def edit_below_cache(devnet: Devnet, pattern: str) -> Iterator[Path]:
    """Moves validator 3 to journaled ext4, and yields the edited last file of `pattern`."""
    for index in range(5):
        devnet.submit_record("LC-1", str(index) * BLOCK_BYTES)
    devnet.wait_until_voting(3)
    path = devnet.stop_devnet_validator(3)
    devnet.run_script(f"""
        mv {path} original && mkdir {path}
        mkfs.ext4 -q -b {BLOCK_BYTES} volume.img 256M
        mount --no-mtab -o loop,data=journal volume.img {path}""")
    try:
        # Freezing writes the journal to the files' blocks, whose pages stay cached.
        devnet.run_script(f"cp -a original/. {path}; fsfreeze -f {path}; fsfreeze -u {path}")
        file_path = max(it for it in path.glob(pattern) if it.suffix != ".synced")
        content = file_path.read_bytes()
        assert overwrite_blocks(devnet.working_directory / "volume.img", content) > 0
        assert file_path.read_bytes() == content, "the page cache must hide the edit"
        yield file_path
    finally:
        devnet.run_command("umount", "--no-mtab", "--lazy", str(path))
        (devnet.working_directory / "volume.img").unlink()


@pytest.mark.parametrize("pattern", ["ledger/segments/*", "vote-log/*.log"])
def test_an_edit_below_journaled_ext4_is_found(new_devnet: Devnet, pattern: str) -> None:
    with edit_below_cache(new_devnet, pattern), new_devnet.run_validator(3):
        wait_until(lambda: run_doctor(new_devnet, 3)["stored files"]["severity"] == "warning")
        new_devnet.require_vote(3)


@mark_open_bug("K1102")
def test_an_edit_below_a_mapped_file_is_found(new_devnet: Devnet) -> None:
    with (
        edit_below_cache(new_devnet, "vote-log/*.log") as path,
        path.open("rb") as file,
        mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ),
        new_devnet.run_validator(3),
    ):
        new_devnet.require_vote(3)
        finding = run_doctor(new_devnet, 3)["stored files"]
    require_promise(finding["severity"] == "warning", "the recovery has read the mapped pages")
