from collections.abc import Iterator
from pathlib import Path

import pytest

from system_tests.postgresql import Database, run_database
from system_tests.support import Devnet


def run_devnet(working_directory: Path) -> Iterator[Devnet]:
    devnet = Devnet(working_directory)
    with devnet.start_command("Press Ctrl-C", "devnet", "--validators=4"):
        yield devnet


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    yield from run_devnet(tmp_path_factory.mktemp("devnet"))


@pytest.fixture
def new_devnet(tmp_path: Path) -> Iterator[Devnet]:
    """A devnet for one test, which may stop its validators."""
    yield from run_devnet(tmp_path)


@pytest.fixture
def database() -> Iterator[Database]:
    with run_database() as database:
        yield database
