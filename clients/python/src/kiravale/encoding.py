"""Borsh and JSON codecs, derived from the type annotations of dataclasses (docs/formats.md)."""

import dataclasses
import enum
import functools
import json
import re
import types
import typing
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable
from os import PathLike
from typing import Annotated, Any, TypeVar, cast
from uuid import UUID

from kiravale.errors import FormatError

T = TypeVar("T")
FilePath = str | PathLike[str]

MAX_FILE_BYTES = 32 << 20
#: JSON readers with doubles round larger numbers, so those are written as strings.
_MAX_SAFE_INTEGER = (1 << 53) - 1
#: It stays a number, and is recovered from the forms in which those readers print it.
_MAX_U64 = (1 << 64) - 1
#: The largest integer that a double rounds to 2^64.
_MAX_ROUNDED_U64 = (1 << 64) + (1 << 11)
#: Marks a field that is only in JSON: `Annotated[str, JSON_ONLY]`. It needs a default.
JSON_ONLY = object()
#: Like `JSON_ONLY`, for a field that is omitted while it has its default.
OPTIONAL_JSON = object()


class ByteReader:
    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0

    def read_bytes(self, length: int) -> bytes:
        start, self.offset = self.offset, self.offset + length
        if self.offset > len(self.data):
            raise FormatError(f"the input has {len(self.data)} bytes, expected {self.offset}")
        return self.data[start : self.offset]

    def read_integer(self, length: int) -> int:
        return int.from_bytes(self.read_bytes(length), "little")

    def read_flag(self) -> bool:
        flag = self.read_integer(1)
        if flag > 1:
            raise FormatError(f"a flag is {flag}, expected 0 or 1")
        return flag == 1

    def is_at_end(self) -> bool:
        return self.offset == len(self.data)

    def check_end(self) -> None:
        if not self.is_at_end():
            raise FormatError(f"{len(self.data) - self.offset} bytes follow the value")


class Codec(ABC):
    """The two encodings of one type."""

    @abstractmethod
    def read_value(self, reader: ByteReader) -> Any: ...

    @abstractmethod
    def encode_value(self, value: Any) -> bytes: ...

    @abstractmethod
    def import_json(self, item: object) -> Any: ...

    def export_json(self, value: Any) -> object:
        return value


def check_json_type(item: object, expected_type: type[T]) -> T:
    if type(item) is not expected_type:
        raise FormatError(f"found {type(item).__name__}, expected {expected_type.__name__}")
    return item


def decode_utf8(data: bytes) -> str:
    try:
        return data.decode()
    except UnicodeDecodeError as error:
        raise FormatError(f"the text is not UTF-8: {error}") from None


def encode_utf8(text: str) -> bytes:
    try:
        return text.encode()
    except UnicodeEncodeError:
        raise FormatError("the text has an unpaired surrogate") from None


@dataclasses.dataclass(frozen=True)
class IntegerCodec(Codec):
    length: int

    def read_value(self, reader: ByteReader) -> int:
        return reader.read_integer(self.length)

    def encode_value(self, value: int) -> bytes:
        return value.to_bytes(self.length, "little")

    def import_json(self, item: object) -> int:
        if self.length == 8 and isinstance(item, str) and re.fullmatch("[0-9]{1,20}", item):
            item = int(item)
        elif isinstance(item, int | float) and _MAX_U64 < item <= _MAX_ROUNDED_U64:
            item = _MAX_U64
        value = check_json_type(item, int)
        if not 0 <= value < 1 << 8 * self.length:
            raise FormatError(f"{value} is not a u{8 * self.length}")
        return value

    def export_json(self, value: int) -> int | str:
        return value if value <= _MAX_SAFE_INTEGER or value == _MAX_U64 else str(value)


class ByteListCodec(Codec):
    """A `list<u8>`, which is hexadecimal in JSON."""

    def read_value(self, reader: ByteReader) -> bytes:
        return reader.read_bytes(reader.read_integer(4))

    def encode_value(self, value: bytes) -> bytes:
        return len(value).to_bytes(4, "little") + value

    def import_json(self, item: object) -> bytes:
        text = check_json_type(item, str)
        if len(text) % 2 or not re.fullmatch("[0-9a-fA-F]*", text):
            raise FormatError("expected pairs of hexadecimal digits")
        return bytes.fromhex(text)

    def export_json(self, value: bytes) -> str:
        return value.hex()


@dataclasses.dataclass(frozen=True)
class FixedBytesCodec(ByteListCodec):
    length: int

    def read_value(self, reader: ByteReader) -> bytes:
        return reader.read_bytes(self.length)

    def encode_value(self, value: bytes) -> bytes:
        return value

    def import_json(self, item: object) -> bytes:
        if len(value := super().import_json(item)) != self.length:
            raise FormatError(f"expected {2 * self.length} hexadecimal digits")
        return value


U8 = Annotated[int, IntegerCodec(1)]
U16 = Annotated[int, IntegerCodec(2)]
U32 = Annotated[int, IntegerCodec(4)]
U64 = Annotated[int, IntegerCodec(8)]
Digest = Annotated[bytes, FixedBytesCodec(32)]
PublicKey = Annotated[bytes, FixedBytesCodec(32)]
Signature = Annotated[bytes, FixedBytesCodec(64)]


class _BoolCodec(Codec):
    def read_value(self, reader: ByteReader) -> bool:
        return reader.read_flag()

    def encode_value(self, value: bool) -> bytes:
        return bytes([value])

    def import_json(self, item: object) -> bool:
        return check_json_type(item, bool)


class _StringCodec(Codec):
    def read_value(self, reader: ByteReader) -> str:
        return decode_utf8(reader.read_bytes(reader.read_integer(4)))

    def encode_value(self, value: str) -> bytes:
        data = encode_utf8(value)
        return len(data).to_bytes(4, "little") + data

    def import_json(self, item: object) -> str:
        return encode_utf8(check_json_type(item, str)).decode()


class _UuidCodec(Codec):
    def read_value(self, reader: ByteReader) -> UUID:
        return UUID(bytes=reader.read_bytes(16))

    def encode_value(self, value: UUID) -> bytes:
        return value.bytes

    def import_json(self, item: object) -> UUID:
        text = check_json_type(item, str)
        if not re.fullmatch("[0-9a-fA-F]{8}(-[0-9a-fA-F]{4}){3}-[0-9a-fA-F]{12}", text):
            raise FormatError("expected a hyphenated UUID")
        return UUID(text)

    def export_json(self, value: UUID) -> str:
        return str(value)


@dataclasses.dataclass
class _EnumCodec(Codec):
    enum_type: type[enum.IntEnum]

    def read_value(self, reader: ByteReader) -> enum.IntEnum:
        return decode_enum(self.enum_type, reader.read_integer(1))

    def encode_value(self, value: enum.IntEnum) -> bytes:
        return bytes([value])

    def import_json(self, item: object) -> enum.IntEnum:
        for member in self.enum_type:
            if item == self.export_json(member):
                return member
        raise FormatError(f"{item!r:.100} is not a {self.enum_type.__name__}")

    def export_json(self, value: enum.IntEnum) -> str:
        return value.name.lower()


E = TypeVar("E", bound=enum.IntEnum)


def decode_enum(enum_type: type[E], number: int) -> E:
    try:
        return enum_type(number)
    except ValueError as error:
        raise FormatError(str(error)) from None


@dataclasses.dataclass
class _OptionCodec(Codec):
    inner: Codec

    def read_value(self, reader: ByteReader) -> Any:
        return self.inner.read_value(reader) if reader.read_flag() else None

    def encode_value(self, value: Any) -> bytes:
        return b"\0" if value is None else b"\1" + self.inner.encode_value(value)

    def import_json(self, item: object) -> Any:
        return None if item is None else self.inner.import_json(item)

    def export_json(self, value: Any) -> object:
        return None if value is None else self.inner.export_json(value)


@dataclasses.dataclass
class _ListCodec(Codec):
    inner: Codec

    def read_value(self, reader: ByteReader) -> tuple[Any, ...]:
        return tuple(self.inner.read_value(reader) for _ in range(reader.read_integer(4)))

    def encode_value(self, value: tuple[Any, ...]) -> bytes:
        return len(value).to_bytes(4, "little") + b"".join(map(self.inner.encode_value, value))

    def import_json(self, item: object) -> tuple[Any, ...]:
        return tuple(map(self.inner.import_json, check_json_type(item, list)))

    def export_json(self, value: tuple[Any, ...]) -> list[object]:
        return list(map(self.inner.export_json, value))


@dataclasses.dataclass
class _TupleCodec(Codec):
    codecs: list[Codec]
    build_tuple: Callable[[Iterable[Any]], tuple[Any, ...]] = tuple

    def read_value(self, reader: ByteReader) -> tuple[Any, ...]:
        return self.build_tuple(codec.read_value(reader) for codec in self.codecs)

    def encode_value(self, value: tuple[Any, ...]) -> bytes:
        return b"".join(codec.encode_value(value[index]) for index, codec in enumerate(self.codecs))

    def import_json(self, item: object) -> tuple[Any, ...]:
        items = check_json_type(item, list)
        if len(items) != len(self.codecs):
            raise FormatError(f"found {len(items)} items, expected {len(self.codecs)}")
        return self.build_tuple(
            it.import_json(items[index]) for index, it in enumerate(self.codecs)
        )

    def export_json(self, value: tuple[Any, ...]) -> list[object]:
        return [codec.export_json(value[index]) for index, codec in enumerate(self.codecs)]


class _StructureCodec(Codec):
    def __init__(self, structure_type: Any) -> None:
        self.structure_type = structure_type
        self.fields = [field for field in dataclasses.fields(structure_type) if field.init]
        self.defaults = {
            it.name: it.default for it in self.fields if OPTIONAL_JSON in typing.get_args(it.type)
        }
        self.binary_codecs = {
            field.name: get_codec(field.type)
            for field in self.fields
            if JSON_ONLY not in typing.get_args(field.type) and field.name not in self.defaults
        }

    @functools.cached_property
    def codecs(self) -> dict[str, Codec]:
        """It is lazy because a field that is only in JSON may refer to its own structure."""
        hints = typing.get_type_hints(self.structure_type, include_extras=True)
        return {field.name: get_codec(hints[field.name]) for field in self.fields}

    def read_value(self, reader: ByteReader) -> Any:
        values = {name: codec.read_value(reader) for name, codec in self.binary_codecs.items()}
        return self.structure_type(**values)

    def encode_value(self, value: Any) -> bytes:
        codecs = self.binary_codecs.items()
        return b"".join(codec.encode_value(getattr(value, name)) for name, codec in codecs)

    def import_json(self, item: object) -> Any:
        items, values = check_json_type(item, dict), {}
        if unknown_names := items.keys() - self.codecs.keys():
            raise FormatError(f"unknown field {min(unknown_names)!r:.100}")
        for name, codec in self.codecs.items():
            if name not in items and name in self.defaults:
                continue
            if name not in items and not isinstance(codec, _OptionCodec):
                raise FormatError(f"missing field {name!r}")
            try:
                values[name] = codec.import_json(items.get(name))
            except FormatError as error:
                raise FormatError(f"{name}: {error}") from None
        return self.structure_type(**values)

    def export_json(self, value: Any) -> dict[str, object]:
        return {
            name: codec.export_json(getattr(value, name))
            for name, codec in self.codecs.items()
            if name not in self.defaults or getattr(value, name) != self.defaults[name]
        }


class VariantCodec(Codec):
    """An enumeration with fields. Each variant has its own Python type, or `None` for no field."""

    def __init__(self, **variant_types: Any) -> None:
        self.names = list(variant_types)
        self.types = [
            getattr(it, "__origin__", it) or types.NoneType for it in variant_types.values()
        ]
        self.codecs = [get_codec(it) if it else None for it in variant_types.values()]

    def read_value(self, reader: ByteReader) -> Any:
        index = reader.read_integer(1)
        if index >= len(self.names):
            raise FormatError(f"variant index is {index}, expected one of {self.names}")
        codec = self.codecs[index]
        return codec.read_value(reader) if codec else None

    def encode_value(self, value: Any) -> bytes:
        index = self.types.index(type(value))
        codec = self.codecs[index]
        return bytes([index]) + (codec.encode_value(value) if codec else b"")

    def import_json(self, item: object) -> Any:
        for name, codec in zip(self.names, self.codecs, strict=True):
            if not codec and item == name:
                return None
            if codec and isinstance(item, dict) and item.keys() == {name}:
                return codec.import_json(item[name])
        raise FormatError(f"expected one of the variants {self.names}")

    def export_json(self, value: Any) -> object:
        name, codec = self.get_name(value), self.codecs[self.types.index(type(value))]
        return {name: codec.export_json(value)} if codec else name

    def get_name(self, value: object) -> str:
        return self.names[self.types.index(type(value))]


def get_codec(annotation: Any) -> Codec:
    origin, arguments = typing.get_origin(annotation), typing.get_args(annotation)
    if origin is Annotated:
        codecs = (argument for argument in arguments if isinstance(argument, Codec))
        return next(codecs, None) or get_codec(arguments[0])
    if origin in (types.UnionType, typing.Union):
        return _OptionCodec(get_codec(arguments[0]))
    if origin is tuple:
        if arguments[-1] is ...:
            return _ListCodec(get_codec(arguments[0]))
        return _TupleCodec(list(map(get_codec, arguments)))
    return _get_class_codec(annotation)


@functools.cache
def _get_class_codec(value_type: Any) -> Codec:
    if issubclass(value_type, enum.IntEnum):
        return _EnumCodec(value_type)
    if hasattr(value_type, "_fields"):
        field_types = value_type.__annotations__.values()
        return _TupleCodec(list(map(get_codec, field_types)), value_type._make)
    codecs = {bool: _BoolCodec(), str: _StringCodec(), UUID: _UuidCodec()}
    return codecs.get(value_type) or _StructureCodec(value_type)


def encode_binary(value: object) -> bytes:
    return get_codec(type(value)).encode_value(value)


def decode_binary(value_type: type[T], data: bytes) -> T:
    reader = ByteReader(data)
    value = get_codec(value_type).read_value(reader)
    reader.check_end()
    return cast(T, value)


def format_json(value: object) -> str:
    """Returns the JSON form of a certificate, genesis or other structure, in ASCII."""
    return json.dumps(get_codec(type(value)).export_json(value), indent=2)


def load_json(text: str) -> object:
    try:
        return json.loads(
            text.lstrip("\ufeff"),
            object_pairs_hook=_build_json_object,
            parse_int=_parse_json_integer,
        )
    except (ValueError, RecursionError) as error:
        raise FormatError(str(error)) from None


def parse_json(value_type: type[T], text: str) -> T:
    """The inverse of `format_json`. It checks the format, and verifies no signature."""
    return cast(T, get_codec(value_type).import_json(load_json(text)))


def read_text_file(path: FilePath, max_bytes: int = MAX_FILE_BYTES) -> str:
    with open(path, "rb") as file:
        # One read would allocate `max_bytes` at once.
        data = bytearray()
        while len(data) <= max_bytes and (chunk := file.read(1 << 20)):
            data += chunk
    if len(data) > max_bytes:
        raise FormatError(f"the file exceeds {max_bytes} bytes")
    return decode_utf8(bytes(data)).removeprefix("\ufeff")


def read_json_file(value_type: type[T], path: FilePath, max_bytes: int = MAX_FILE_BYTES) -> T:
    """Parses the file at `path` like `parse_json`."""
    return parse_text_file(path, lambda text: parse_json(value_type, text), max_bytes)


def parse_text_file(
    path: FilePath, parse_text: Callable[[str], T], max_bytes: int = MAX_FILE_BYTES
) -> T:
    try:
        return parse_text(read_text_file(path, max_bytes))
    except FormatError as error:
        raise FormatError(f'cannot parse "{path}": {error}') from None


def _parse_json_integer(text: str) -> int | float:
    """Negative zero is a double, and so no unsigned integer."""
    return -0.0 if text == "-0" else int(text)


def _build_json_object(pairs: list[tuple[str, object]]) -> dict[str, object]:
    items = dict(pairs)
    if len(items) != len(pairs):
        raise FormatError("an object has a duplicate field")
    return items
