"""Tables that cover the column types, partition values, schema changes and imported files."""

from datetime import UTC, date, datetime
from decimal import Decimal
from math import inf, nan

import pyarrow
import pyarrow.fs
import pyarrow.parquet

from readers import Condition

INSTANT = datetime(2024, 2, 29, 23, 59, 59, 999999, UTC)
LOCAL_TIME = datetime(1969, 12, 31, 23, 59, 59, 1)  # noqa: DTZ001


def create_table(warehouse, table, schema, partition_columns, *batches):
    """Appends each batch, a dictionary of columns, with a load in between."""
    partitioning = ["--partition-by", partition_columns] if partition_columns else []
    warehouse.run_command("create", table, "--schema", schema, *partitioning)
    for batch in batches:
        warehouse.load_table(table)
        warehouse.write_rows("append", table, pyarrow.table(batch))


def alter_table(warehouse, table, *changes):
    warehouse.load_table(table)
    warehouse.run_command("alter", table, *changes)


def import_files(warehouse, table, batches_by_key, *options, **parquet_options):
    """Writes files without field ids, as Hive does, and imports them."""
    store = pyarrow.fs.S3FileSystem(
        endpoint_override=warehouse.catalog.properties["s3.endpoint"],
        region=warehouse.catalog.properties["s3.region"],
    )
    for key, batch in batches_by_key.items():
        with store.open_output_stream(f"tablelog/hive/{table}/{key}") as output:
            pyarrow.parquet.write_table(
                pyarrow.table(batch), output, store_schema=False, **parquet_options
            )
    warehouse.run_command("import", table, f"s3://tablelog/hive/{table}", *options)


def create_empty(warehouse, table):
    create_table(warehouse, table, "id bigint, tag string", "tag")


def create_scalars(warehouse, table):
    schema = """id bigint not null, flag boolean, small int, ratio float, price decimal(9,2),
        total decimal(38,10), name string, bytes binary, day date, instant timestamp,
        local_time timestamp_ntz"""
    low = {
        "id": [-(2**63), 1],
        "flag": [False, None],
        "small": [-(2**31), None],
        "ratio": pyarrow.array([0.1, None], pyarrow.float32()),
        "price": [Decimal("-1.28"), None],
        "total": [Decimal("-9999999999999999999999999999.9999999999"), None],
        "name": ["", None],
        "bytes": [b"", None],
        "day": [date(1900, 1, 1), None],
        "instant": [LOCAL_TIME.replace(tzinfo=UTC), None],
        "local_time": [LOCAL_TIME, None],
    }
    high = {
        "id": [2**63 - 1, 2],
        "flag": [True, True],
        "small": [2**31 - 1, 7],
        "ratio": pyarrow.array([2.5, 3.5], pyarrow.float32()),
        "price": [Decimal("1.28"), Decimal("9999999.99")],
        "total": [Decimal("0.0000000001"), Decimal(128)],
        "name": ["z" * 100, "é\U0001f600" * 20],
        "bytes": [b"\x00\xff", b"\xff" * 100],
        "day": [date(2024, 2, 29), date(9999, 12, 31)],
        "instant": [INSTANT, INSTANT],
        "local_time": [INSTANT.replace(tzinfo=None)] * 2,
    }
    create_table(warehouse, table, schema, None, low, high)


def create_doubles(warehouse, table):
    batches = [[1.0, nan], [nan], [-0.0], [0.0, None], [-inf, inf], [5.5]]
    create_table(warehouse, table, "x double", None, *({"x": batch} for batch in batches))


def create_nested(warehouse, table):
    schema = """id int, items list<struct<n int, words list<string>>>,
        weights map<string,double>, place struct<city string, inner_part struct<day date>>"""
    weights = pyarrow.map_(pyarrow.string(), pyarrow.float64())
    rows = {
        "id": [1, 2, 3],
        "items": [[{"n": 1, "words": ["a", None]}, None], [], None],
        "weights": pyarrow.array([{"a": -0.0, "b": None}, {}, None], weights),
        "place": [{"city": "x", "inner_part": {"day": date(2020, 1, 1)}}, {"city": None}, None],
    }
    create_table(warehouse, table, schema, None, rows)


def create_text_partitions(warehouse, table):
    tags = [None, "", "null", "a/b=c%20 ?#+", "é\U0001f600", "__HIVE_DEFAULT_PARTITION__"]
    rows = {"id": range(len(tags)), "odd tag": tags}
    create_table(warehouse, table, 'id int, "odd tag" string', "odd tag", rows)


def create_typed_partitions(warehouse, table):
    schema = """id int, flag boolean, big bigint, price decimal(9,2), day date,
        instant timestamp, local_time timestamp_ntz"""
    rows = {
        "id": [1, 2, 3],
        "flag": [True, False, None],
        "big": [2**62, -1, None],
        "price": [Decimal("-1.28"), Decimal("0.00"), None],
        "day": [date(1969, 12, 31), date(2024, 2, 29), None],
        "instant": [INSTANT, LOCAL_TIME.replace(tzinfo=UTC), None],
        "local_time": [LOCAL_TIME, INSTANT.replace(tzinfo=None), None],
    }
    create_table(warehouse, table, schema, ",".join(list(rows)[1:]), rows)


def create_binary_partitions(warehouse, table):
    rows = {"id": [1, 2, 3], "bytes": [b"\x00\xff", b"a", None]}
    create_table(warehouse, table, "id int, bytes binary", "bytes", rows)


def create_widened(warehouse, table):
    schema = "n int, x float, part int"
    narrow = {"n": [1, -2], "x": [0.5, 1.5], "part": [1, 2]}
    create_table(warehouse, table, schema, "part", narrow)
    changes = ["n bigint", "x double", "part bigint"]
    alter_table(warehouse, table, *(f"--widen-column={change}" for change in changes))
    wide = {"n": [2**40], "x": [1e300], "part": [2**40]}
    warehouse.write_rows("append", table, pyarrow.table(wide))


def create_widened_float(warehouse, table):
    rows = {"x": pyarrow.array([0.1], pyarrow.float32())}
    create_table(warehouse, table, "x float", None, rows)
    alter_table(warehouse, table, "--widen-column=x double")


def create_rewritten_float(warehouse, table):
    create_widened_float(warehouse, table)
    warehouse.run_command("compact", table, "--all")


def create_widened_decimal(warehouse, table):
    create_table(warehouse, table, "price decimal(5,2)", None, {"price": [Decimal("1.25")]})
    alter_table(warehouse, table, "--widen-column=price decimal(20,2)")
    warehouse.write_rows("append", table, pyarrow.table({"price": [Decimal(10**17)]}))


def rename_columns(warehouse, table):
    """Swaps two names, renames the partition column, and reuses a dropped column's name."""
    renames = ["a=c", "b=a", "c=b", "tag=label"]
    alter_table(warehouse, table, *(f"--rename-column={rename}" for rename in renames))
    alter_table(warehouse, table, "--drop-column=old", "--add-column=old string")
    rows = {"a": [30], "b": [3], "label": ["x"], "old": ["new"]}
    warehouse.write_rows("append", table, pyarrow.table(rows))


def create_renamed(warehouse, table):
    rows = {"a": [1, 2], "b": [10, 20], "old": [7, 8], "tag": ["x", "y"]}
    create_table(warehouse, table, "a bigint, b bigint, old bigint, tag string", "tag", rows)
    rename_columns(warehouse, table)


def create_imported(warehouse, table):
    rows = {
        "id": [1, 2],
        "instant": [INSTANT, None],
        "words": [["a"], None],
        "pair": [{"n": 1}, None],
    }
    directories = ["day=2024-02-29/tag=x", "day=1969-12-31/tag=a%2Fb c"]
    directories.append("day=__HIVE_DEFAULT_PARTITION__/tag=__HIVE_DEFAULT_PARTITION__")
    import_files(warehouse, table, {f"{name}/0.parquet": rows for name in directories}, "--create")


def create_imported_zero(warehouse, table):
    schema = "id bigint, hour int, flag boolean, tag string, day date, price decimal(9,2)"
    create_table(warehouse, table, schema, "hour,flag,tag,day,price")
    files = {
        "hour=0/flag=false/tag=/day=1970-01-01/price=0/0.parquet": {"id": [1]},
        "hour=1/flag=true/tag=a/day=1970-01-02/price=1/0.parquet": {"ID": [2]},
    }
    import_files(warehouse, table, files)
    warehouse.write_rows("append", table, pyarrow.table({"id": [3]}))


def create_imported_doubles(warehouse, table):
    import_files(warehouse, table, {"0.parquet": {"x": [0.0, 1.5, 2.5]}}, "--create")
    extremes = warehouse.run_command("query", f"SELECT max(x) AS x FROM {table}")
    assert extremes == [{"x": Decimal("2.5")}]


def create_imported_int96(warehouse, table):
    files = {"0.parquet": {"id": [1, 2], "instant": [INSTANT, None]}}
    import_files(warehouse, table, files, "--create", use_deprecated_int96_timestamps=True)


def create_imported_millis(warehouse, table):
    files = {"0.parquet": {"id": [1, 2], "instant": [INSTANT.replace(microsecond=1000), None]}}
    import_files(warehouse, table, files, "--create", "--in-place", coerce_timestamps="ms")


def create_imported_unsigned(warehouse, table):
    rows = {
        "tiny": pyarrow.array([-128, 1], pyarrow.int8()),
        "u16": pyarrow.array([65535, 1], pyarrow.uint16()),
    }
    import_files(warehouse, table, {"0.parquet": rows}, "--create")


def create_imported_renamed(warehouse, table):
    files = {f"tag={tag}/0.parquet": {"a": [1, 2], "b": [10, 20], "old": [7, 8]} for tag in "xy"}
    import_files(warehouse, table, files, "--create")
    rename_columns(warehouse, table)


def create_with_vectors(warehouse, table):
    """Deletes a few rows of each file, replaces one of the vectors, and updates a row."""
    rows = {"id": range(3000), "score": [0] * 3000, "tag": ["a", "b", None] * 1000}
    create_table(warehouse, table, "id bigint, score bigint, tag string", "tag", rows)
    for condition in ("id % 100 = 0", "id = 3"):
        warehouse.run_command("delete", table, "--no-batch-id", "--where", condition)
        warehouse.load_table(table)
    update = pyarrow.table({"id": [4], "score": [1], "tag": ["b"]})
    warehouse.write_rows("merge", table, update, "--on=id")
    assert warehouse.load_table(table).current_snapshot().summary["total-delete-files"] == "3"


RENAMED_CONDITIONS = [("a", "=", 10), ("b", "=", 1), ("label", "=", "x"), ("old", "=", None)]

# For each table, the function that creates it and the conditions to read it with.
TABLES = {
    "empty": (create_empty, []),
    "scalars": (
        create_scalars,
        [
            ("id", ">", 1),
            ("flag", "=", True),
            ("small", "=", None),
            ("ratio", ">", 3.0),
            ("price", "=", Decimal("-1.28")),
            ("total", ">", Decimal("127.0000000000")),
            ("name", "=", "z" * 100),
            ("name", ">", "zz"),
            ("day", "<", date(1970, 1, 1)),
            ("instant", "=", INSTANT),
            ("local_time", "=", LOCAL_TIME),
        ],
    ),
    "doubles": (create_doubles, [("x", "=", 1.0), ("x", "<", 2.0), ("x", "=", None)]),
    "nested": (create_nested, [("id", "=", 1)]),
    "text_partitions": (
        create_text_partitions,
        [("odd tag", "=", tag) for tag in (None, "", "null", "a/b=c%20 ?#+", "é\U0001f600")],
    ),
    "typed_partitions": (
        create_typed_partitions,
        [
            ("flag", "=", False),
            ("big", "=", 2**62),
            ("big", "<", 0),
            ("price", "<", Decimal("0.00")),
            ("day", "=", date(1969, 12, 31)),
            ("instant", "=", INSTANT),
            ("local_time", "=", None),
        ],
    ),
    "binary_partitions": (create_binary_partitions, []),
    "widened": (
        create_widened,
        [("n", "=", -2), ("x", "<", 1.0), ("part", "=", 2)],
    ),
    "widened_float": (create_widened_float, [("x", ">", 0.1)]),
    "rewritten_float": (create_rewritten_float, [("x", ">", 0.1)]),
    "widened_decimal": (create_widened_decimal, [("price", "=", Decimal("1.25"))]),
    "vectors": (create_with_vectors, [("id", "<", 5), ("tag", "=", "a"), ("tag", "=", None)]),
    "renamed": (create_renamed, RENAMED_CONDITIONS),
    "imported": (create_imported, [("id", "=", 1), ("tag", "=", "a/b c"), ("day", "=", None)]),
    "imported_zero": (create_imported_zero, [("hour", "=", 0)]),
    "imported_doubles": (create_imported_doubles, [("x", ">", 2.0)]),
    "imported_int96": (create_imported_int96, []),
    "imported_millis": (create_imported_millis, []),
    "imported_unsigned": (create_imported_unsigned, []),
    "imported_renamed": (create_imported_renamed, RENAMED_CONDITIONS),
}

CASES = [
    (table, condition and Condition(*condition))
    for table, (_, conditions) in TABLES.items()
    for condition in [None, *conditions]
]
