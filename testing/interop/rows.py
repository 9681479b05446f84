"""Converts each reader's representation of rows into one that can be compared exactly."""

import base64
import struct
from collections import Counter
from datetime import UTC, datetime
from decimal import Decimal

from pyiceberg import types


def count_rows(rows, schema):
    """Returns the multiset of `rows`. It tells -0.0 from 0.0, and NaN equals itself."""
    return Counter(normalize_value(row, schema.as_struct()) for row in rows)


def normalize_value(value, value_type):
    if value is None:
        return None
    match value_type:
        case types.StructType(fields=fields):
            if isinstance(value, dict):
                value = [value.get(field.name) for field in fields]
            return tuple(
                normalize_value(member, field.field_type)
                for member, field in zip(value, fields, strict=True)
            )
        case types.ListType():
            return tuple(normalize_value(element, value_type.element_type) for element in value)
        case types.MapType():
            # Polars returns a map as a list of structs, and pyarrow as a list of pairs.
            entries = value.items() if isinstance(value, dict) else value
            pairs = (entry.values() if isinstance(entry, dict) else entry for entry in entries)
            return frozenset(
                (str(key), normalize_value(entry, value_type.value_type)) for key, entry in pairs
            )
        case types.FloatType():
            return repr(struct.unpack("f", struct.pack("f", float(value)))[0])
        case types.DoubleType():
            return repr(float(value))
        case types.DecimalType():
            return Decimal(value)
        case types.BinaryType() if isinstance(value, str):
            is_escaped = value.startswith("\\x")
            return (
                bytes.fromhex(value.replace("\\x", "")) if is_escaped else base64.b64decode(value)
            )
        case types.DateType():
            return str(value)
        case types.TimestampType() | types.TimestamptzType():
            time = datetime.fromisoformat(str(value).removesuffix("[UTC]"))
            return time.astimezone(UTC) if time.tzinfo else time.replace(tzinfo=UTC)
    return value
