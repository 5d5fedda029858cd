"""The measured durations of handshakes."""

import asyncio

import pytest

from devnet import Devnet
from kiravale._dialer import Dialer
from kiravale._grpc import UnknownKeyError


def test_a_handshake_with_an_unknown_key_is_measured(devnet: Devnet) -> None:
    dialer, address = Dialer(), devnet.read_consortium().validators[0].api_address
    with pytest.raises(UnknownKeyError):
        asyncio.run(dialer.open_connection(address, bytes(32)))
    assert dialer.get_min_duration() > 0
