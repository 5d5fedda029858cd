from collections.abc import Iterator

import pytest

from system_tests.support import Devnet


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    devnet = Devnet(tmp_path_factory.mktemp("devnet"))
    with devnet.start_command("Press Ctrl-C", "devnet", "--validators=4"):
        yield devnet
