"""A new member whose data directory comes from `restore`, and so has no vote log."""

from contextlib import ExitStack

from system_tests.support import Devnet
from system_tests.test_set_changes import reserve_address, wait_for_set


def test_a_new_member_that_starts_from_a_backup_votes_at_its_seal(new_devnet: Devnet) -> None:
    with ExitStack() as stack:
        devnet, path = new_devnet, new_devnet.get_data_directory(4)
        devnet.submit_record("LC-1", "x")
        addresses = (
            f"--peer-address {reserve_address(stack)} --api-address {reserve_address(stack)}"
        )
        devnet.run_script(
            "kiravale keygen new.key; kiravale keygen governance.key\n"
            "kiravale describe member member-4 --validator-key new.key"
            f" --governance-key governance.key {addresses} > new.toml\n"
            f"kiravale backup --data-directory {devnet.get_data_directory(0)} --output backup\n"
            f"kiravale restore --backup backup --data-directory {path} --key new.key"
        )
        (path / "config.toml").write_text('metrics_listen_address = "127.0.0.1:0"\n')
        # The quorum of the new set then needs the new member.
        devnet.stop_devnet_validator(3)
        devnet.pass_proposal("propose add-validator new.toml", [0, 1, 2])
        with devnet.run_validator(4):
            wait_for_set(devnet, 1)
