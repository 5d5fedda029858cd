"""Checks of the final ledgers: the hash chain, every entry, governance, seals and evidence."""

from black_box_check import formats
from black_box_check.cluster import FIRST_PROTOCOL
from black_box_check.formats import Json, Validator
from black_box_check.history import History, Report
from black_box_check.system_entries import (
    Action,
    Decoder,
    compute_proposal_id,
    decode_seal_matches,
    verify_evidence,
)

MAX_MATCH_AGE_MS = 15_000


class Registry:
    """Replays the governance entries by the rules of docs/governance.md."""

    def __init__(self, history: History) -> None:
        members, auditors = history.genesis["members"], history.genesis["auditors"]
        self.validators = {validator.name: validator for validator in history.sets[0].validators}
        self.approved_validators = dict(self.validators)
        self.candidates: dict[
            str, tuple[Validator, str]
        ] = {}  # By validator key, with the governance key.
        self.governance_keys = {member["governance_key"]: member["name"] for member in members}
        self.client_keys = {key: member["name"] for member in members for key in member["clients"]}
        self.auditor_keys = {auditor["name"]: auditor["public_key"] for auditor in auditors}
        self.suspended: set[str] = set()
        self.has_new_addresses = False
        self.reinstated_names: set[str] = set()
        self.proposals: dict[bytes, tuple[Decoder, set[str]]] = {}
        self.position = 0
        self.protocol = self.approved_protocol = FIRST_PROTOCOL
        self.protocol_starts = {FIRST_PROTOCOL: 0}  # The first position of each protocol.
        self.staged_protocols: dict[str, int | None] = {}
        self.quota_changes: dict[
            int, tuple[str | None, int, int]
        ] = {}  # By position: member, capacity, daily refill.
        self.reassignments: dict[
            int, tuple[str, int | None, Json | str]
        ] = {}  # By position: stream id, version, writers.
        self.encryption_keys: dict[str, list[tuple[int, str]]] = {}  # By holder: position and key.
        self.known_keys = self.list_keys()
        self.revocation_positions: dict[str, int] = {}

    def list_keys(self) -> set[str]:
        return {*self.governance_keys, *self.client_keys, *self.auditor_keys.values()}

    def record_revocations(self, position: int) -> None:
        self.known_keys |= self.list_keys()
        for key in self.known_keys - self.list_keys():
            self.revocation_positions.setdefault(key, position)

    def apply_governance_entry(self, entry: Json) -> bool:
        """Return whether the signer may record `entry`."""
        decoder, signer = Decoder(entry), entry["request"]["envelope"]["client"]
        variant, self.position = decoder.read_bytes(2)[1], entry["position"]
        if variant == 3 and signer in self.candidates:
            validator, governance_key = self.candidates.pop(signer)
            self.approved_validators[validator.name] = validator
            self.governance_keys[governance_key] = validator.name
        elif variant == 3 and (
            names := {
                it
                for it in self.reinstated_names & set(self.validators)
                if self.validators[it].public_key == signer
            }
        ):
            self.suspended -= names
            self.reinstated_names -= names
        elif variant == 6:
            staging_members = [
                it.name
                for it in (*self.validators.values(), *self.approved_validators.values())
                if it.public_key == signer
            ]
            self.staged_protocols |= dict.fromkeys(
                staging_members, decoder.read_option(decoder.read_member_id)
            )
            return bool(staging_members) or signer in self.candidates
        elif variant == 5:
            return signer in self.governance_keys
        elif variant == 4:
            return any(validator.public_key == signer for validator in self.validators.values())
        elif variant > 1 or signer not in self.governance_keys:
            return False
        elif variant == 0 and (
            decoder.data[2] <= Action.CHANGE_ADDRESSES
            or decoder.data[2:4] == bytes([Action.REGISTER_ENCRYPTION_KEY, 0])
        ):
            return bool(self.governance_keys[signer] == self.execute_action(decoder))
        else:
            proposal_id = (
                decoder.data[2:]
                if variant
                else compute_proposal_id(entry["position"], decoder.data[2:])
            )
            action, approvers = self.proposals.setdefault(proposal_id, (decoder, set()))
            approvers.add(self.governance_keys[signer])
            if len(approvers) == formats.compute_quorum(len(self.validators)):
                self.execute_action(action)
        return True

    def execute_action(self, decoder: Decoder) -> str:
        """Return the name of the member or auditor that the action concerns."""
        action = Action(decoder.read_integer(1))
        decoder.read_bytes(action == Action.REGISTER_ENCRYPTION_KEY)
        name = (
            ""
            if action in (Action.ACTIVATE_PROTOCOL, Action.SET_QUOTA, Action.REASSIGN_STREAM)
            else decoder.read_string()
        )
        match action:
            case Action.ACTIVATE_PROTOCOL:
                self.approved_protocol = decoder.read_integer(2)
            case Action.SET_QUOTA:
                self.quota_changes[self.position] = (
                    decoder.read_option(decoder.read_string),
                    decoder.read_integer(),
                    decoder.read_integer(),
                )
            case Action.REASSIGN_STREAM:
                self.reassignments[self.position] = (
                    decoder.read_hex(),
                    decoder.read_option(decoder.read_integer),
                    decoder.read_writers(),
                )
            case Action.REGISTER_ENCRYPTION_KEY:
                self.encryption_keys.setdefault(name, []).append(
                    (self.position, decoder.read_hex())
                )
            case Action.REGISTER_CLIENT:
                self.client_keys[decoder.read_hex()] = name
            case Action.REVOKE_CLIENT:
                self.client_keys.pop(decoder.read_hex(), None)
            case Action.REPLACE_GOVERNANCE_KEY:
                self.governance_keys = {
                    key: owner for key, owner in self.governance_keys.items() if owner != name
                }
                self.governance_keys[decoder.read_hex()] = name
            case Action.CHANGE_ADDRESSES:
                self.has_new_addresses = True
            case Action.ADD_VALIDATOR:
                governance_key, _, public_key = (
                    decoder.read_hex(),
                    decoder.read_hex(64),
                    decoder.read_hex(),
                )
                self.candidates[public_key] = (
                    Validator(name, public_key, decoder.read_hex(96)),
                    governance_key,
                )
            case Action.REMOVE_VALIDATOR:
                del self.approved_validators[name]
            case Action.SUSPEND_VALIDATOR:
                self.suspended.add(name)
            case Action.REINSTATE_VALIDATOR:
                self.reinstated_names.add(name)
            case Action.ROTATE_VALIDATOR_KEY:
                self.approved_validators[name] = Validator(
                    name, decoder.read_hex(), decoder.read_hex(96)
                )
            case Action.ADD_AUDITOR:
                self.auditor_keys[name] = decoder.read_hex()
            case Action.REMOVE_AUDITOR:
                self.auditor_keys.pop(name, None)
        return name

    def is_activation_due(self) -> bool:
        names = set(self.validators) - self.suspended
        return self.approved_protocol > self.protocol and all(
            self.staged_protocols.get(it) == self.approved_protocol for it in names
        )

    def apply_set_change(self, validators: list[Validator]) -> bool:
        """Return whether `validators` is a change that governance approved."""
        previous, self.validators = (
            self.validators,
            {validator.name: validator for validator in validators},
        )
        self.client_keys = {
            key: name for key, name in self.client_keys.items() if name in self.validators
        }
        self.governance_keys = {
            key: name for key, name in self.governance_keys.items() if name in self.validators
        }
        is_change, self.has_new_addresses = (
            previous != self.validators or self.has_new_addresses,
            False,
        )
        if self.is_activation_due():
            is_change, self.protocol = True, self.approved_protocol
        return is_change and self.validators == self.approved_validators


def check_chains(history: History, report: Report) -> None:
    stack: list[tuple[int, bytes]] = []
    for parent, header in zip(history.headers, history.headers[1:], strict=False):
        is_linked = (header["parent"], header["height"]) == (
            formats.hash_header(parent),
            parent["height"] + 1,
        )
        is_linked &= header["timestamp"] >= parent["timestamp"]
        if header["entry_count"] <= len(history.leaves):
            for position in range(parent["entry_count"], header["entry_count"]):
                formats.push_subtree(stack, 1, history.leaves[position])
                is_linked &= all(
                    history.entries[position][name] == header[name]
                    for name in ("height", "timestamp")
                )
            is_linked &= formats.compute_root(stack) == header["tree_root"]
        report.require_condition(
            "hash_chain", is_linked, f"header {header['height']} does not extend the ledger"
        )
    report.require_condition(
        "ledger_prefix", history.entries and history.blocks, "the history has no final ledger"
    )
    for event in history.events["stored_blocks"]:
        host, blocks = event["host"], event["blocks"]
        report.require_condition(
            "ledger_prefix", blocks == history.blocks[: len(blocks)], f"{host} has other blocks"
        )
        if event["is_member"]:
            is_complete = history.headers[len(blocks)]["entry_count"] >= event["certified_count"]
            is_complete &= len(history.entries) >= event["certified_count"]
            report.require_condition(
                "ledger_prefix", is_complete, f"{host} lacks certified entries"
            )


def check_seal(history: History, report: Report, registry: Registry, entry: Json) -> None:
    validators = formats.get_set_at_height(history.sets, entry["height"]).validators
    missing, ready_count = set(registry.validators) - registry.suspended, 0
    for match in decode_seal_matches(entry):
        validator = validators[match["signer"]]
        message = formats.encode_statement("kiravale/match/v1", history.ledger_id, match["body"])
        if (
            formats.verify_signature(validator.public_key, match["signature"], message)
            and match["height"] < min(entry["height"], len(history.headers))
            and match["head"] == formats.hash_header(history.headers[match["height"]])
            and entry["timestamp"] - match["checked_at"] <= MAX_MATCH_AGE_MS
        ):
            missing.discard(validator.name)
            ready_count += match["is_ready"]
    is_valid = not missing and ready_count >= formats.compute_quorum(len(validators))
    description = (
        f"the seal at position {entry['position']} has {ready_count} Ready and no Match of "
        f"{sorted(missing)}"
    )
    report.require_condition("seal_matches", is_valid, description)


def verify_handover(history: History, entry: Json) -> bool:
    """Require f + 1 complaints or a fault report for the previous epoch, and q abort histories."""
    decoder, validators = (
        Decoder(entry),
        formats.get_set_at_height(history.sets, entry["height"]).validators,
    )
    is_fault_report, epoch = decoder.read_integer(1), decoder.read_integer()
    if not is_fault_report and decoder.read_integer(1) in (3, 4, 6):
        decoder.read_integer(2)
    tag = "kiravale/fault-report/v1" if is_fault_report else "kiravale/complaint/v1"
    message = formats.encode_statement(tag, history.ledger_id, decoder.data[1 : decoder.offset])
    count, quorum = (
        1 if is_fault_report else decoder.read_integer(4),
        formats.compute_quorum(len(validators)),
    )
    signatures = {decoder.read_integer(2): decoder.read_hex(64) for _ in range(count)}
    return (
        all(
            formats.verify_signature(validators[it].public_key, value, message)
            for it, value in signatures.items()
        )
        and (bool(is_fault_report) or len(signatures) > len(validators) - quorum)
        and epoch + 1 == history.headers[entry["height"]]["epoch"]
        and decoder.read_integer(4) == quorum
    )


def check_entries(history: History, report: Report) -> Registry:
    registry, require = Registry(history), report.require_condition
    links: set[tuple[str, str]] = set()
    byzantine_keys = {event["key"] for event in history.events["byzantine"]}
    byzantine_names = {event["host"] for event in history.events["byzantine_host"]}
    byzantine_keys |= {
        it.public_key
        for each in history.sets
        for it in each.validators
        if it.name in byzantine_names
    }
    forger_names = {
        event["host"]
        for event in history.events["byzantine_host"]
        if event["behavior"] == "invalid_batches"
    }
    forger_keys = {
        it.public_key for each in history.sets for it in each.validators if it.name in forger_names
    }
    for position, (entry, envelope) in enumerate(
        zip(history.entries, history.envelopes, strict=False)
    ):
        kind, client, name = (
            envelope["kind"],
            envelope["client"],
            f"the {envelope['kind']} at position {position}",
        )
        report.statistics[
            "rejections"
            if history.is_rejection(position)
            else "records"
            if kind in formats.RECORD_KINDS
            else f"{kind} entries"
        ] += 1
        first_position = history.positions[formats.get_request_key(envelope)]
        require(
            "exactly_once", first_position == position, f"{name} repeats position {first_position}"
        )
        is_authentic = formats.verify_request(entry["request"], history.ledger_id)
        sent = history.requests.get(entry["request"]["signature"])
        if sent or kind in formats.RECORD_KINDS:
            is_sent = sent and sent["expectation"] != "never" and sent["envelope"] == envelope
            is_authentic &= bool(is_sent or client in history.sdk_keys)
            require(
                "expiry",
                entry["timestamp"] <= envelope["expires_at"],
                f"{name} is recorded after `expires_at`",
            )
        require("authentic_entry", is_authentic, f"{name} is invalid or was never sent")
        if envelope["after"] and not formats.is_label(envelope["after"]):
            predecessor = formats.get_request_key(
                {"client": client, "request_id": envelope["after"]}
            )
            predecessor_position = history.positions.get(predecessor, position)
            is_ordered = predecessor_position < position and not history.is_rejection(
                predecessor_position
            )
            require(
                "after_order",
                is_ordered,
                f"{name} precedes its `after` request, or follows its rejection",
            )
        member = formats.get_request_key(envelope)[0]
        if envelope["after"] and formats.is_link(envelope["after"]):
            require(
                "link_order",
                (member, envelope["after"]) in links,
                f"{name} links to no earlier record of {member}",
            )
        if not history.is_rejection(position):
            links.add((member, formats.compute_link(envelope)))
        if kind in formats.RECORD_KINDS:
            is_authorized = client in registry.client_keys
        elif kind == "governance":
            is_authorized = registry.apply_governance_entry(entry)
        else:
            is_authorized = any(
                validator.public_key == client for validator in registry.validators.values()
            )
        require(
            "authorized_entry",
            is_authorized,
            f"{name} has the unregistered or revoked key {client}",
        )
        if kind == "set_change":
            validators = formats.get_set_at_height(history.sets, entry["height"] + 1).validators
            require(
                "approved_set",
                registry.apply_set_change(validators),
                f"{name} names an unapproved set",
            )
            registry.protocol_starts.setdefault(registry.protocol, entry["position"] + 1)
        elif kind == "handover":
            require(
                "justified_handover",
                verify_handover(history, entry),
                f"{name} has no valid abort certificate",
            )
        elif kind == "seal":
            check_seal(history, report, registry, entry)
        elif kind == "evidence":
            accused, is_valid = verify_evidence(entry, history.ledger_id, history.sets, forger_keys)
            require("valid_evidence", is_valid, f"{name} does not verify")
            require(
                "no_honest_flag",
                accused in byzantine_keys,
                f"{name} convicts the honest key {accused}",
            )
        if kind in formats.SYSTEM_KINDS:
            registry.record_revocations(position)
    state_losses = {
        event["host"]
        for name in ("state_loss", "vote_log_rollback")
        for event in history.events[name]
    }
    if not any(
        "rollback" in it["name"] or it["name"] == "duplicate_key"
        for it in history.events["scenario"]
    ):
        for entry in history.list_entries("rejoin"):
            name = next(
                it.name
                for each in history.sets
                for it in each.validators
                if it.public_key == entry["request"]["envelope"]["client"]
            )
            require(
                "no_rejoin_without_state_loss",
                name in state_losses | byzantine_names,
                f"{name} rejoins at position {entry['position']}",
            )
    for event in history.events["state_loss"]:
        rejoins = [
            entry
            for entry in history.list_entries("rejoin")
            if entry["timestamp"] >= event["time"] * 1000
        ]
        keys = {
            it.public_key
            for each in history.sets
            for it in each.validators
            if it.name == event["host"]
        }
        has_rejoined = any(entry["request"]["envelope"]["client"] in keys for entry in rejoins)
        require(
            "rejoin",
            has_rejoined or event["host"] not in registry.validators,
            f"{event['host']} lost its disk and recorded no Rejoin",
        )
    return registry
