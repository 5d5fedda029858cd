# K64: a follower restarted with a false disk failure after a change of addresses

**Found.** By the model-made operations test, with a replica, a new member and a validator without its ledger.

**Cause.** The set hash omits addresses, so a range across the seal verified under the old set. The import refused the
block after the seal and failed the ledger, and the restart forgot the set that the client had just learned.

**Fix.** A follower uses no response once verified changes prove a higher set number, and is replaced at once. The
import checks each commit before it changes anything, so a source that conceals the change is dropped and the ledger
stays usable.

**Test.** `test_a_follower_crosses_a_change_of_addresses` in `system_tests/test_set_changes.py` fails on bf8be8d. No
test has a source that conceals the change.

**Cost.** An import applies each block to the chain state twice. That was not measured.
