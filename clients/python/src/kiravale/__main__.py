"""`python -m kiravale verify`, with the options, output and exit status of `kiravale verify`."""

import argparse
import contextlib
import itertools
import json
import os
import sys

from kiravale._record_text import (
    describe_evidence,
    escape_text,
    format_record,
    format_stream,
    summarize_stream,
)
from kiravale.certificate import CommitCertificate
from kiravale.consortium import Consortium
from kiravale.encoding import (
    format_json,
    get_codec,
    load_json,
    parse_json,
    parse_text_file,
    read_json_file,
)
from kiravale.errors import (
    FormatError,
    KiravaleError,
    StreamRejectedError,
    UnknownValidatorSetError,
    VerificationError,
)
from kiravale.evidence import Evidence
from kiravale.genesis import Genesis
from kiravale.stream_proof import StreamProof

_UNDECIDED_STATUS = 3
_REJECTED_STATUS = 5


def main(command_line: list[str] | None = None) -> int:
    arguments = _parse_arguments(sys.argv[1:] if command_line is None else command_line)
    try:
        _verify_file(arguments)
    except (KiravaleError, OSError) as error:
        print(f"error: {escape_text(str(error)):.1000}".replace("\\\\", "\\"), file=sys.stderr)
        if isinstance(error, StreamRejectedError):
            return _REJECTED_STATUS
        return _UNDECIDED_STATUS if isinstance(error, UnknownValidatorSetError) else 1
    return 0


def _print_output(output: str) -> None:
    with (
        contextlib.suppress(BrokenPipeError),
        open(sys.stdout.fileno(), "wb", closefd=False) as stdout,
    ):
        stdout.write(output.encode() + b"\n")


def _parse_arguments(command_line: list[str]) -> argparse.Namespace:
    parser = _build_parser()
    words = itertools.takewhile(lambda word: word != "--", command_line)
    options = [word.partition("=")[0] for word in words if word.startswith("--")]
    if repeated := [option for option in options if options.count(option) > 1]:
        parser.error(f"{repeated[0]} cannot be used multiple times")
    return parser.parse_args(command_line)


def _parse_path(text: str) -> str:
    if not text:
        raise argparse.ArgumentTypeError("the path is empty")
    return text


def _build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m kiravale")
    command = parser.add_subparsers(required=True, metavar="COMMAND").add_parser(
        "verify", help="verify a commit certificate or evidence offline", allow_abbrev=False
    )
    command.register("type", None, _parse_path)
    command.add_argument("file", help="the JSON file of a commit certificate or of evidence")
    genesis = os.environ.get("KIRAVALE_GENESIS")
    command.add_argument(
        "--genesis", default=genesis, required=not genesis, metavar="FILE", help="the genesis file"
    )
    command.add_argument(
        "--validator-sets",
        default=os.environ.get("KIRAVALE_VALIDATOR_SETS"),
        metavar="FILE",
        help="the validator-set changes [default: validator-sets.json beside the genesis file]",
    )
    for name in ["certificate", "payload"]:
        command.add_argument(
            f"--{name}-output", metavar="FILE", help=f"write the {name} to a new file"
        )
    command.add_argument("--json", action="store_true", help="print JSON instead of text")
    return parser


def _verify_file(arguments: argparse.Namespace) -> None:
    try:
        consortium = Consortium.read_files(arguments.genesis, arguments.validator_sets)
    except FileNotFoundError:
        # The commands create the validator-set file only at the first change.
        consortium = Consortium(read_json_file(Genesis, arguments.genesis))
    document = parse_text_file(arguments.file, _parse_document)
    if isinstance(document, Evidence):
        _print_output(_verify_evidence(arguments, document, consortium))
    elif isinstance(document, StreamProof):
        _print_output(_verify_stream(arguments, document, consortium))
    else:
        _print_output(_verify_certificate(arguments, document, consortium))
        if document.entry.request.rejected_kind:
            raise StreamRejectedError(document)


def _parse_document(text: str) -> CommitCertificate | Evidence | StreamProof:
    keys = load_json(text)
    if isinstance(keys, dict) and "offense" in keys:
        return parse_json(Evidence, text)
    if isinstance(keys, dict) and "receipts" in keys:
        return parse_json(StreamProof, text)
    return parse_json(CommitCertificate, text)


def _verify_stream(
    arguments: argparse.Namespace, proof: StreamProof, consortium: Consortium
) -> str:
    if arguments.certificate_output or arguments.payload_output:
        raise FormatError(f'"{arguments.file}" is a stream proof, which has no single record')
    try:
        status = proof.verify(consortium)
    except VerificationError as error:
        raise type(error)(f'stream proof "{arguments.file}" is not valid: {error}') from None
    if not arguments.json:
        return format_stream(proof, status, consortium)
    entries = get_codec(tuple[CommitCertificate, ...]).export_json(proof.entries)
    return json.dumps({**summarize_stream(proof, status), "entries": entries}, indent=2)


def _verify_evidence(
    arguments: argparse.Namespace, evidence: Evidence, consortium: Consortium
) -> str:
    if arguments.certificate_output or arguments.payload_output:
        raise FormatError(f'"{arguments.file}" is evidence, which has no certificate or payload')
    try:
        name = evidence.verify(consortium)
    except VerificationError as error:
        raise type(error)(f'evidence "{arguments.file}" is not valid: {error}') from None
    is_replica = evidence.find_auditor(consortium) is not None
    server, role = ("replica", "auditor") if is_replica else ("validator", "member")
    if not arguments.json:
        return f"valid evidence: {describe_evidence(evidence, server, name)}"
    offense = evidence.get_offense_name()
    return json.dumps({"accused": evidence.accused.hex(), role: name, "offense": offense}, indent=2)


def _verify_certificate(
    arguments: argparse.Namespace, certificate: CommitCertificate, consortium: Consortium
) -> str:
    try:
        consortium.verify_certificate(certificate)
    except VerificationError as error:
        raise type(error)(
            f'certificate "{arguments.file}" is not valid for ledger '
            f"{consortium.ledger_id.hex()}: {error}"
        ) from None
    if arguments.payload_output and certificate.entry.request.rejected_kind:
        raise StreamRejectedError(certificate)
    certificate = consortium.attribute_certificate(certificate)
    has_proofs = certificate.member_proof or certificate.set_changes
    lowest_version = certificate if has_proofs else certificate.remove_attribution()
    for path in [arguments.certificate_output, arguments.payload_output]:
        if path and os.path.lexists(path):
            raise FileExistsError(f'cannot create "{path}": the file exists')
    outputs = [
        (arguments.certificate_output, format_json(lowest_version).encode() + b"\n"),
        (arguments.payload_output, certificate.entry.request.payload),
    ]
    _create_files([(path, content) for path, content in outputs if path])
    return format_json(certificate) if arguments.json else format_record(certificate, consortium)


def _create_files(outputs: list[tuple[str, bytes]]) -> None:
    """Creates each path of `outputs` with its content. A failure removes the created files."""
    created_paths = []
    try:
        for path, content in outputs:
            with open(path, "xb") as file:
                created_paths.append(path)
                file.write(content)
    except BaseException:
        for path in created_paths:
            os.unlink(path)
        raise


if __name__ == "__main__":
    sys.exit(main())
