"""Every read and proof of a stream shows a reassignment that has no record yet."""

import json

from system_tests.gateway import Gateway
from system_tests.support import SDK_PYTHON, Devnet
from system_tests.test_http import call_operation, write_curl_config

SUBMIT = ("submit", "--kind=shipment_handoff", "--trade-id=LC-9", "--payload=title")
READ_STREAM = """
import json, os, sys
from kiravale import Client, Consortium, Signer
consortium = Consortium.read_files(os.environ["KIRAVALE_GENESIS"])
with Client(consortium, Signer.read_key_file(os.environ["KIRAVALE_KEY"])) as client:
    status = client.get_stream(sys.argv[1])
    assert client.prove_stream(sys.argv[1]).verify(consortium) == status
print(json.dumps([status.writers, vars(status.pending_reassignment)]))
"""


def reassign_new_stream(devnet: Devnet, name: str) -> str:
    """member-0 creates the stream, and a quorum gives it to member-2. Returns its id."""
    devnet.run_json_command(*SUBMIT, f"--stream={name}", "--expected-version=0")
    stream_id: str = devnet.run_json_command("stream", name)["stream_id"]
    devnet.pass_proposal(f"propose reassign-stream {stream_id} --writers member-2", [0, 1, 2])
    return stream_id


def test_each_interface_shows_a_pending_reassignment(devnet: Devnet) -> None:
    stream_id = reassign_new_stream(devnet, "title")
    report = devnet.run_json_command("stream", "title", "--proof-output=title.json")
    assert report["writers"] == ["member-2"]
    pending = report["pending_reassignment"]
    assert pending["previous_writers"] == ["member-0"]
    python_verify = (SDK_PYTHON, "-m", "kiravale", "verify", "title.json")
    with Gateway(devnet) as gateway:
        for stream in [
            devnet.run_json_command("stream", "title", "--last"),
            devnet.run_json_command("verify", "title.json"),
            json.loads(devnet.run_command(*python_verify, "--json")),
            gateway.read_route("/v1/streams/title"),
        ]:
            assert (stream["writers"], stream["pending_reassignment"]) == (["member-2"], pending)
    output = devnet.run_command(SDK_PYTHON, "-c", READ_STREAM, "title")
    assert json.loads(output) == [["member-2"], pending]
    line = f"reassignment  pending since position {pending['position']}, from member-0\n"
    assert line in devnet.run_command("kiravale", "stream", "title")
    write_curl_config(devnet)
    page = call_operation(devnet, "GetStream", f"/v1/streams/{stream_id}")
    assert page["reassignment_receipt"]["body"]["last"]["position"] == pending["position"]

    proof = json.loads((devnet.working_directory / "title.json").read_text())
    del proof["reassignment_receipts"]
    (devnet.working_directory / "earlier.json").write_text(json.dumps(proof | {"version": 1}))
    assert "reassignment  unknown" in devnet.run_command("kiravale", "verify", "earlier.json")

    key_option = f"--key={devnet.path}/keys/client-2.key"
    devnet.run_json_command(*SUBMIT, "--stream=title", "--writers=member-2", key_option)
    report = devnet.run_json_command("stream", "title")
    assert (report["writers"], report["pending_reassignment"]) == (["member-2"], None)
