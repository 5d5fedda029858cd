"""Checks of arguments. Each error names the parameter."""

import operator
from collections.abc import Collection, Iterable
from datetime import UTC, datetime, timedelta
from typing import SupportsIndex, TypeVar

from kiravale.encoding import encode_utf8
from kiravale.errors import FormatError

T = TypeVar("T")


def build_type_error(name: str, value: object, expected: str) -> TypeError:
    return TypeError(f"{name} has type {type(value).__name__}, expected {expected}")


def check_type(name: str, value: object, expected_type: type[T]) -> T:
    if not isinstance(value, expected_type):
        raise build_type_error(name, value, expected_type.__name__)
    return value


def check_callable(name: str, value: object) -> None:
    if not callable(value):
        raise build_type_error(name, value, "a callable")


def check_iterable(name: str, values: Iterable[T]) -> list[T]:
    """A string would pass for a list of its characters."""
    if isinstance(values, str | bytes) or not isinstance(values, Iterable):
        raise build_type_error(name, values, "a list or another iterable")
    return list(values)


def check_collection(name: str, values: Collection[T]) -> list[T]:
    """An iterator would be empty for a retry, and for a second record that shares it."""
    if not isinstance(values, Collection):
        raise build_type_error(name, values, "a list or another collection")
    return check_iterable(name, values)


def check_text(name: str, value: object) -> str:
    if not (text := check_type(name, value, str)).isascii():
        encode_utf8(text)
    return text


def check_bytes(name: str, value: object) -> bytes:
    if isinstance(value, bytearray | memoryview):
        return bytes(value)
    return check_type(name, value, bytes)


def check_public_key(name: str, value: object) -> bytes:
    if len(key := check_bytes(name, value)) != 32:
        raise FormatError(f"{name} has {len(key)} bytes, expected 32")
    return key


def check_integer(name: str, value: object, minimum: int = 0) -> int:
    """Accepts any integer type, such as NumPy's, in the range of a `u64`."""
    if isinstance(value, bool) or not isinstance(value, SupportsIndex):
        raise build_type_error(name, value, "int")
    if not minimum <= (number := operator.index(value)) < 1 << 64:
        raise ValueError(f"{name} is {number}, expected {minimum} to 2**64 - 1")
    return number


def check_duration(name: str, value: object) -> float:
    if isinstance(value, bool) or not isinstance(value, int | float):
        raise build_type_error(name, value, "a number of seconds")
    if not value >= 0:
        raise ValueError(f"{name} is {value}, expected at least 0")
    return value


def convert_time(name: str, value: object) -> int:
    """Returns the first timestamp, in milliseconds, that is not before the `datetime` `value`."""
    if (time := check_type(name, value, datetime)).utcoffset() is None:
        raise ValueError(f"{name} is {time}, expected a datetime with a time zone")
    return max(0, -((datetime.fromtimestamp(0, UTC) - time) // timedelta(milliseconds=1)))
