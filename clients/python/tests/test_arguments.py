"""An argument of a wrong type or range gets an error that names its parameter."""

import pickle
from uuid import uuid4

import pytest

import kiravale
from devnet import Devnet

TYPE_ERRORS = {
    "client.submit('record')": "record has type str, expected Record",
    "client.submit(Record('payment_release', 'LC-1', b''))": "kind has type str",
    "client.submit(Record(kind, 1, b''))": "trade_id has type int, expected str",
    "client.submit(Record(kind, 'LC-1', 'paid'))": "payload has type str, expected bytes",
    "client.submit(Record(kind, 'LC-1', 4))": "payload has type int",
    "Record(kind, 'LC-1', b'', str(uuid4()))": "request_id has type str, expected UUID",
    "client.submit_many(Record(kind, 'LC-1', b''))": "records has type Record",
    "client.submit(Record(kind, 'LC-1', b'', after='x'))": "after has type str",
    "client.submit(Record(kind, 'LC-1', b'', streams=iter([])))": "streams has type list_iterator",
    "client.submit(Record(kind, 'LC-1', b'', recipients=map(str, 'a')))": "recipients has type map",
    "client.submit(Record(kind, 'LC-1', b'', streams=[StreamUpdate('a', 0, map(str, 'a'))]))": (
        "writers has type map"
    ),
    "client.submit_many([None])": "record has type NoneType",
    "client.skip_failed_records(str(uuid4()))": "request_ids has type str",
    "client.get_outcome(str(uuid4()))": "request_id has type str",
    "client.get_outcome(uuid4(), 'ab' * 32)": "client has type str",
    "client.find_member('ab' * 32)": "key has type str",
    "client.attribute_certificate({})": "certificate has type dict",
    "client.get_entry('1')": "position has type str",
    "client.get_entry(True)": "position has type bool",
    "client.read_range(0, 1.0)": "max_count has type float",
    "client.get_timeline(b'LC-1')": "trade_id has type bytes",
    "client.get_head('30')": "timeout_s has type str",
    "client.subscribe(0, members='member-0')": "members has type str",
    "client.subscribe(0, kinds=kind)": "kinds has type EntryKind",
    "client.follow(None)": "start has type NoneType",
    "client.submit_evidence(b'')": "evidence has type bytes",
    "Client('genesis.json', signer)": "consortium has type str",
    "AsyncClient(consortium, 'client.key')": "signer has type str",
    "Client(consortium, signer, {})": "config has type dict",
    "ClientConfig(home_member=0)": "home_member has type int",
    "ClientConfig(is_ordered='false')": "is_ordered has type str",
    "ClientConfig(replica='host:1')": "replica has type str",
    "ClientConfig(on_evidence=[])": "on_evidence has type list",
    "Signer('a' * 32, bytes)": "public_key has type str",
    "Signer(bytes(32), None)": "callback has type NoneType",
    "Signer.read_key_file('client.key', 'secret')": "password has type str",
}
VALUE_ERRORS = {
    "client.submit(Record(9, 'LC-1', b''))": "9 is not a valid EntryKind",
    "client.get_entry(-1)": "position is -1",
    "client.get_entry(2**64)": "position is 18446744073709551616",
    "client.find_member(bytes(31))": "key has 31 bytes",
    "client.get_head(float('nan'))": "timeout_s is nan",
    "ClientConfig(max_pending_requests=0)": "max_pending_requests is 0",
    "ClientConfig(request_lifetime_s=-1)": "request_lifetime_s is -1",
    "ClientConfig(response_timeout_s=0)": "response_timeout_s is 0",
    "Client(consortium, signer, ClientConfig('Nobody'))": "home_member is 'Nobody'",
}


@pytest.mark.parametrize(("call", "message"), (TYPE_ERRORS | VALUE_ERRORS).items())
def test_a_wrong_argument_is_named(devnet: Devnet, call: str, message: str) -> None:
    with devnet.open_client() as client:
        names = {"client": client, "kind": kiravale.EntryKind.PAYMENT_RELEASE, "uuid4": uuid4}
        names |= {"consortium": devnet.read_consortium(), "signer": devnet.read_signer()}
        with pytest.raises(TypeError if call in TYPE_ERRORS else ValueError, match=message):
            eval(call, vars(kiravale) | names)


def test_unlimited_durations_and_other_buffer_types_are_accepted(devnet: Devnet) -> None:
    infinity = float("inf")
    config = kiravale.ClientConfig(
        request_lifetime_s=infinity, response_timeout_s=infinity, read_retry_period_s=infinity
    )
    with devnet.open_client(config=config) as client:
        for payload in [bytearray(b"paid"), memoryview(b"paid")]:
            record = kiravale.Record(kiravale.EntryKind(1), "LC-1", payload)  # type: ignore[arg-type]
            assert client.submit(record, infinity).entry.request.payload == b"paid"
        assert client.get_outcome(uuid4(), timeout_s=infinity) is None


def test_an_error_of_the_core_survives_pickling(devnet: Devnet) -> None:
    with devnet.open_client() as client, pytest.raises(kiravale.FormatError) as error:
        client.submit(kiravale.Record(kiravale.EntryKind(1), "", b""))
    assert repr(pickle.loads(pickle.dumps(error.value))) == repr(error.value)
