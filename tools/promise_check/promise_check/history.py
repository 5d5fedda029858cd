"""Reads the files of docs/history-format.md, the large ones in parallel."""

import multiprocessing
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import orjson

from .formats import Genesis, Json, parse_genesis
from .validator_sets import parse_set_history

Result = TypeVar("Result")

CHUNK_BYTES = 8 << 20


class HistoryError(Exception):
    """The directory is not a complete history, so it can neither pass nor fail."""


@dataclass(frozen=True)
class Fault:
    fault_class: str
    validators: list[int]
    started_at: int
    ended_at: int | None


@dataclass(frozen=True)
class Chunk:
    """The lines of `path` that begin at an offset from `start` to `end` (excluded)."""

    path: Path
    start: int
    end: int
    clock_error_us: int

    def read_records(self) -> Iterator[Json]:
        with self.path.open("rb", buffering=1 << 20) as file:
            offset = self.start
            if offset > 0:
                file.seek(offset - 1)
                offset += len(file.readline()) - 1
            while offset < self.end and (line := file.readline()):
                if not line.isspace():
                    try:
                        yield orjson.loads(line)
                    except orjson.JSONDecodeError as error:
                        raise HistoryError(f"{self.path}, offset {offset}: {error}") from error
                offset += len(line)


class History:
    """The recordings of one run: one subdirectory per recording process."""

    def __init__(self, directory: Path, job_count: int, chunk_bytes: int = CHUNK_BYTES) -> None:
        self._job_count = job_count
        self._chunk_bytes = chunk_bytes
        self.manifests: dict[Path, Json] = {
            path: orjson.loads((path / "manifest.json").read_bytes())
            for path in sorted(directory.iterdir())
            if path.is_dir()
        }
        if not self.manifests:
            raise HistoryError(f"{directory} has no subdirectory with a manifest.json")
        manifests = self.manifests.values()
        versions = {manifest["version"] for manifest in manifests}
        if versions != {1}:
            raise HistoryError(f"manifest versions are {sorted(versions)}, expected 1")
        self.genesis: Genesis
        self.genesis, *others = (
            parse_genesis(orjson.loads((path / "genesis.json").read_bytes()))
            for path in self.manifests
        )
        if any(other != self.genesis for other in others):
            raise HistoryError(f"the subdirectories of {directory} have different genesis files")
        set_files = [
            orjson.loads((path / "validator-sets.json").read_bytes()) for path in self.manifests
        ]
        longest_file = max(set_files, key=lambda file: len(file["changes"]))
        self.set_history = parse_set_history(self.genesis, longest_file)
        self.validator_count = len(self.genesis.validators.keys)
        self.ended_at: int = max(manifest["ended_at"] for manifest in manifests)
        self.preloaded_entry_count: int = max(item["preloaded_entry_count"] for item in manifests)
        self.faults = [
            Fault(fault["class"], fault["validators"], fault["started_at"], fault["ended_at"])
            for fault in self.list_items("faults")
        ]
        self.byzantine_validators = {
            validator
            for fault in self.faults
            if fault.fault_class == "byzantine"
            for validator in fault.validators
        }

    def list_items(self, name: str) -> list[Json]:
        """Concatenates the list `name` of all manifests."""
        return [item for manifest in self.manifests.values() for item in manifest[name]]

    def list_chunks(self, file_name: str, directory: Path | None = None) -> list[Chunk]:
        """Splits `file_name` of the subdirectory `directory`, or by default of all of them."""
        return [
            Chunk(path / file_name, start, start + self._chunk_bytes, manifest["clock_error_us"])
            for path, manifest in self.manifests.items()
            if directory in (None, path)
            for start in range(0, (path / file_name).stat().st_size, self._chunk_bytes)
        ]

    def map_chunks(
        self, function: Callable[[Chunk], Result], chunks: list[Chunk]
    ) -> Iterator[Result]:
        """Yields the results in order. Workers inherit `function` and its data through fork."""
        with ProcessPoolExecutor(
            self._job_count, multiprocessing.get_context("fork"), _set_worker_function, (function,)
        ) as executor:
            yield from executor.map(_call_worker_function, chunks)  # type: ignore[misc]


_worker_function: Callable[[Chunk], object]


def _set_worker_function(function: Callable[[Chunk], object]) -> None:
    global _worker_function
    _worker_function = function


def _call_worker_function(chunk: Chunk) -> object:
    return _worker_function(chunk)
