"""`python -m kiravale verify`, with the options, output and exit status of `kiravale verify`."""

import argparse
import contextlib
import os
import sys

from kiravale._record_text import escape_text, format_record
from kiravale.certificate import CommitCertificate
from kiravale.consortium import Consortium
from kiravale.encoding import format_json, read_json_file
from kiravale.errors import KiravaleError, VerificationError


def main() -> int:
    arguments = _build_parser().parse_args()
    try:
        output = _verify_certificate(arguments)
    except (KiravaleError, OSError) as error:
        print(f"error: {escape_text(str(error)):.1000}".replace("\\\\", "\\"), file=sys.stderr)
        return 1
    with contextlib.suppress(BrokenPipeError), open(sys.stdout.fileno(), "wb") as stdout:
        stdout.write(output.encode() + b"\n")
    return 0


def _build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m kiravale")
    command = parser.add_subparsers(required=True, metavar="COMMAND").add_parser(
        "verify", help="verify a commit certificate offline", allow_abbrev=False
    )
    command.add_argument("certificate", help="the commit certificate's JSON file")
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


def _verify_certificate(arguments: argparse.Namespace) -> str:
    consortium = Consortium.read_files(arguments.genesis, arguments.validator_sets)
    certificate = read_json_file(CommitCertificate, arguments.certificate)
    try:
        consortium.verify_certificate(certificate)
    except VerificationError as error:
        raise VerificationError(
            f'certificate "{arguments.certificate}" is not valid for ledger '
            f"{consortium.ledger_id.hex()}: {error}"
        ) from None
    for path, content in [
        (arguments.certificate_output, format_json(certificate).encode() + b"\n"),
        (arguments.payload_output, certificate.entry.request.payload),
    ]:
        if path:
            with open(path, "xb") as file:
                file.write(content)
    return format_json(certificate) if arguments.json else format_record(certificate, consortium)


if __name__ == "__main__":
    sys.exit(main())
