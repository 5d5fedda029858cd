"""`python -m kiravale verify`, with the options, output and exit status of `kiravale verify`."""

import argparse
import contextlib
import functools
import getpass
import itertools
import json
import os
import re
import sys
from dataclasses import replace
from typing import cast

from kiravale._attachment import check_attachment
from kiravale._decryption import Disclosure, Plaintext, build_report, decrypt_certificate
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
    decode_utf8,
    format_json,
    get_codec,
    load_json,
    parse_json,
    parse_text_file,
    read_json_file,
)
from kiravale.encryption_key import EncryptionKey
from kiravale.errors import (
    DecryptionError,
    FormatError,
    KiravaleError,
    StreamRejectedError,
    UnknownValidatorSetError,
    VerificationError,
)
from kiravale.evidence import Evidence
from kiravale.genesis import Genesis
from kiravale.signer import read_key_text
from kiravale.stream_proof import StreamProof

_UNDECIDED_STATUS = 3
_REJECTED_STATUS = 5
_MAX_PASSWORD_FILE_BYTES = 4096
_PASSWORD_FILE_VARIABLE = "KIRAVALE_KEY_PASSWORD_FILE"
_URL_PATTERN = re.compile(r"\s*([A-Za-z][A-Za-z0-9+.-]*):/")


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
    if repeated := [it for it in options if options.count(it) > 1 and it != "--encryption-key"]:
        parser.error(f"{repeated[0]} cannot be used multiple times")
    arguments = parser.parse_args(command_line)
    if arguments.compact and not arguments.certificate_output:
        parser.error("--compact needs --certificate-output")
    if arguments.salt_file and not arguments.attachment:
        parser.error("--salt-file needs --attachment")
    return arguments


def _parse_path(text: str) -> str:
    if not text:
        raise argparse.ArgumentTypeError("the path is empty")
    if match := _URL_PATTERN.match(text):
        raise argparse.ArgumentTypeError(f"expected a local path, found a URL ({match[1]}://...)")
    return text


def _build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m kiravale")
    command = parser.add_subparsers(required=True, metavar="COMMAND").add_parser(
        "verify", help="verify a commit certificate or evidence offline", allow_abbrev=False
    )
    command.register("type", None, _parse_path)
    command.add_argument(
        "file",
        help="the JSON file of a commit certificate, a disclosure, a stream proof or evidence",
    )
    command.add_argument(
        "--attachment",
        metavar="FILE",
        help="also verify that this document is the record's attachment",
    )
    command.add_argument(
        "--salt-file",
        metavar="FILE",
        help="the attachment's salt [default: its path with .salt appended]",
    )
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
    command.add_argument(
        "--compact", action="store_true", help="omit the set changes from --certificate-output"
    )
    command.add_argument(
        "--encryption-key",
        action="append",
        default=[],
        metavar="FILE",
        help="a private encryption key; repeat it for replaced keys",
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
    if arguments.attachment and isinstance(document, Evidence | StreamProof):
        raise FormatError(
            f'--attachment needs a certificate or a disclosure, and "{arguments.file}" is neither'
        )
    if isinstance(document, Evidence):
        _print_output(_verify_evidence(arguments, document, consortium))
    elif isinstance(document, StreamProof):
        _print_output(_verify_stream(arguments, document, consortium))
    else:
        disclosure = document if isinstance(document, Disclosure) else None
        certificate = document.certificate if isinstance(document, Disclosure) else document
        _print_output(_verify_certificate(arguments, certificate, disclosure, consortium))
        if certificate.entry.request.rejected_kind:
            raise StreamRejectedError(certificate)


def _read_encryption_key(path: str) -> EncryptionKey:
    """Reads each file once, because it may be a pipe."""
    pem, metadata = read_key_text(path), os.stat(path)
    # The group may read a file that is read-only or has another owner, as secret stores provide.
    is_provisioned = not metadata.st_mode & 0o200 or metadata.st_uid != os.geteuid()
    if metadata.st_mode & (0o037 if is_provisioned else 0o077):
        raise PermissionError(
            f'key file "{path}" has mode {metadata.st_mode & 0o777:04o}, expected 0600 or 0440'
        )
    if "ENCRYPTED PRIVATE KEY" not in pem:
        return EncryptionKey._parse_pem(path, pem, None)
    if password_path := os.environ.get(_PASSWORD_FILE_VARIABLE):
        if _URL_PATTERN.match(password_path):
            raise FormatError(f"{_PASSWORD_FILE_VARIABLE} is a URL, expected a local path")
        line = _read_first_line(password_path)
    elif sys.stderr.isatty():
        line = getpass.getpass(f'Password of "{path}": ')
    else:
        raise FormatError(f'key file "{path}" is encrypted; set {_PASSWORD_FILE_VARIABLE}')
    # OpenSSL takes a CR and a byte-order mark for parts of the password.
    with contextlib.suppress(FormatError):
        return EncryptionKey._parse_pem(
            path, pem, line.removesuffix("\r").lstrip("\ufeff").encode()
        )
    return EncryptionKey._parse_pem(path, pem, line.encode())


@functools.cache
def _read_first_line(path: str) -> str:
    with open(path, "rb") as file:
        return decode_utf8(file.read(_MAX_PASSWORD_FILE_BYTES)).partition("\n")[0]


def _export_certificate(certificate: CommitCertificate, report: dict[str, str]) -> object:
    return cast(dict[str, object], get_codec(CommitCertificate).export_json(certificate)) | report


def _parse_document(text: str) -> CommitCertificate | Disclosure | Evidence | StreamProof:
    keys = load_json(text)
    if isinstance(keys, dict) and "offense" in keys:
        return parse_json(Evidence, text)
    if isinstance(keys, dict) and "receipts" in keys:
        return parse_json(StreamProof, text)
    if isinstance(keys, dict) and "content_key" in keys:
        return parse_json(Disclosure, text)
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
    keys = [_read_encryption_key(path) for path in arguments.encryption_key]
    reports = [
        build_report(it.entry.request, decrypt_certificate(it, consortium, keys))
        for it in proof.entries
    ]
    if not arguments.json:
        return format_stream(proof, status, consortium, reports)
    entries = [
        _export_certificate(it, report if keys else {})
        for it, report in zip(proof.entries, reports, strict=True)
    ]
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
    arguments: argparse.Namespace,
    certificate: CommitCertificate,
    disclosure: Disclosure | None,
    consortium: Consortium,
) -> str:
    try:
        consortium.verify_certificate(certificate)
    except VerificationError as error:
        raise type(error)(
            f'certificate "{arguments.file}" is not valid for ledger '
            f"{consortium.ledger_id.hex()}: {error}"
        ) from None
    request = certificate.entry.request
    keys = [_read_encryption_key(path) for path in arguments.encryption_key]
    try:
        plaintext = (
            disclosure.decrypt_payload(consortium)
            if disclosure
            else decrypt_certificate(certificate, consortium, keys)
        )
    except DecryptionError as error:
        raise DecryptionError(f'disclosure "{arguments.file}" is not valid: {error}') from None
    # A rejection has no payload.
    attachment = None if request.rejected_kind else arguments.attachment
    if attachment:
        if isinstance(plaintext, DecryptionError):
            raise plaintext
        check_attachment(attachment, arguments.salt_file, plaintext)
    certificate, has_plaintext = (
        consortium.attribute_certificate(certificate),
        bool(disclosure or keys),
    )
    _write_outputs(arguments, certificate, plaintext, has_plaintext)
    if arguments.json:
        report = build_report(request, plaintext) if has_plaintext else {}
        return json.dumps(_export_certificate(certificate, report), indent=2)
    text = format_record(certificate, consortium, plaintext)
    return f'{text}\n  (matches "{escape_text(attachment)}")' if attachment else text


def _write_outputs(
    arguments: argparse.Namespace,
    certificate: CommitCertificate,
    plaintext: Plaintext,
    has_plaintext: bool,
) -> None:
    """`has_plaintext` is whether the user has passed a disclosure or a key."""
    for path in [arguments.certificate_output, arguments.payload_output]:
        if path and os.path.lexists(path):
            raise FileExistsError(f'cannot create "{path}": the file exists')
    outputs = []
    if arguments.certificate_output:
        stored = replace(certificate, set_changes=()) if arguments.compact else certificate
        if not stored.member_proof and not stored.set_changes:
            stored = stored.remove_attribution()
        outputs.append((arguments.certificate_output, format_json(stored).encode() + b"\n", 0o666))
    if arguments.payload_output:
        if certificate.entry.request.rejected_kind:
            raise StreamRejectedError(certificate)
        if isinstance(plaintext, DecryptionError):
            if has_plaintext:
                raise DecryptionError(f"--payload-output is not written: {plaintext}")
            print("warning: --payload-output is encrypted; pass --encryption-key", file=sys.stderr)
            plaintext = certificate.entry.request.payload
        outputs.append((arguments.payload_output, plaintext, 0o600 if has_plaintext else 0o666))
    _create_files(outputs)


def _create_files(outputs: list[tuple[str, bytes, int]]) -> None:
    """Creates each path with its content and mode. A failure removes the created files."""
    created_paths = []
    try:
        for path, content, mode in outputs:
            with open(path, "xb", opener=functools.partial(os.open, mode=mode)) as file:
                created_paths.append(path)
                file.write(content)
    except BaseException:
        for path in created_paths:
            os.unlink(path)
        raise


if __name__ == "__main__":
    sys.exit(main())
