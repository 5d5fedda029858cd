from collections.abc import Iterator

import pytest

from devnet import Devnet


@pytest.fixture(scope="session")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    """Four validators that all tests share. A test must leave all of them running."""
    with Devnet(tmp_path_factory.mktemp("shared")) as cluster:
        yield cluster
