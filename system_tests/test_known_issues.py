"""Open bugs. Only `pytest.fail` counts as the expected failure, so a failed step fails the test."""

import pytest

from system_tests.support import Devnet, wait_until


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="reads need no quorum")
def test_a_partitioned_validator_refuses_a_revoked_key(new_devnet: Devnet) -> None:
    devnet = new_devnet

    def is_in_bft_mode() -> bool:
        return "bft" in str(devnet.run_json_command("status", "--validator=0")[0]["status"]["mode"])

    def read_status_code(validator: int) -> str:
        return devnet.run_script(
            f"kiravale token --key {key_path} --validator {validator} --curl-config > curlrc;"
            " curl -sS -K curlrc -o entry.json -w '%{http_code}' https://validator/v1/entries/0"
        )

    with devnet.register_temporary_client() as key_path:
        wait_until(lambda: read_status_code(3) == "200" and not is_in_bft_mode())
        for validator, peers in enumerate([[3], [3], [3], [0, 1, 2]]):
            links = {peer: {"is_blocked": True} for peer in peers}
            devnet.inject_faults(validator, network={"links": links})
        devnet.submit_record("LC-1", "x")
        wait_until(is_in_bft_mode)
    wait_until(lambda: read_status_code(0) == "401")
    if read_status_code(3) == "200":
        pytest.fail("the partitioned validator serves entry 0 to the revoked key")
