"""Readers return the right rows when one object holds the deleted positions of many files."""

import polars
import pyarrow
import pytest

from readers import open_catalog

ROW_COUNT, DAY_COUNT = 240_000, 12
DAYS = [None, 0, 5]


def change_table(warehouse, table):
    """Yields the expected step of each id after upserts, a restore, and a compaction."""
    schema = "id bigint, day int, step int"
    warehouse.run_command(
        "create", table, "--schema", schema, "--partition-by=day", "--primary-key=id,day"
    )
    steps = {}

    def upsert_rows(ids, step):
        steps.update(dict.fromkeys(ids, step))
        rows = {"id": ids, "day": [key % DAY_COUNT for key in ids], "step": [step] * len(ids)}
        return warehouse.write_rows("upsert", table, pyarrow.table(rows))

    upsert_rows(range(ROW_COUNT), 0)
    version = upsert_rows(range(0, ROW_COUNT, 7), 1)
    restored_steps = dict(steps)
    yield steps
    # The vectors of three days get a second part, and the others stay.
    upsert_rows(range(0, ROW_COUNT, 4 * 101), 2)
    yield steps
    warehouse.run_command("restore", table, "--version", version, "--no-batch-id")
    steps = restored_steps
    yield steps
    warehouse.run_command("compact", table, "--all", "--where", "day = 0")
    upsert_rows(range(5, ROW_COUNT, DAY_COUNT * 53), 3)
    yield steps


def compute_totals(steps, day):
    """Returns the row count, and a checksum that depends on each row's step."""
    rows = [(key, step) for key, step in steps.items() if day in (None, key % DAY_COUNT)]
    return [len(rows), sum(key * (step + 1) for key, step in rows)]


def compute_frame_totals(frame):
    return [len(frame), (frame["id"] * (frame["step"] + 1)).sum()]


def select_row(engine, sql):
    [row] = engine.run_sql(sql)
    return list(row.values()) if isinstance(row, dict) else row


def test_python_readers(warehouse):
    format_3 = open_catalog(warehouse.uri + "-v3")
    declaring = open_catalog(warehouse.uri, declaration="shared-deletes")
    for steps in change_table(warehouse, "shared_python"):
        for catalog in (format_3, declaring, warehouse.catalog):
            loaded = catalog.load_table("default.shared_python")
            locations = {
                file.file_path for task in loaded.scan().plan_files() for file in task.delete_files
            }
            assert (len(locations) >= DAY_COUNT - 1) == (catalog is warehouse.catalog)
            for day in DAYS:
                expected = compute_totals(steps, day)
                scan = loaded.scan("true" if day is None else f"day = {day}")
                assert compute_frame_totals(polars.from_arrow(scan.to_arrow())) == expected
                if catalog is not declaring:
                    frame = polars.scan_iceberg(loaded, reader_override="native")
                    frame = frame if day is None else frame.filter(polars.col("day") == day)
                    assert compute_frame_totals(frame.collect()) == expected
                    assert frame.select(polars.len()).collect().item() == expected[0]


def test_python_readers_fail_without_manifests(warehouse):
    next(change_table(warehouse, "declared_python"))
    catalog = open_catalog(warehouse.uri, declaration="server-planning")
    with pytest.raises(FileNotFoundError, match="server-planning"):
        catalog.load_table("default.declared_python").scan().to_arrow()


def test_java_readers(warehouse, trino, spark):
    catalogs = [(trino, name) for name in ("tablelog", "format3", "shared")] + [
        (spark, name) for name in ("format3", "planned3", "declared", "declared3", "shared")
    ]
    for steps in change_table(warehouse, "shared_java"):
        for engine, catalog in catalogs:
            for day in DAYS:
                source = f"{catalog}.default.shared_java"
                source += "" if day is None else f" WHERE day = {day}"
                expected = compute_totals(steps, day)
                totals = select_row(engine, f"SELECT count(*), sum(id * (step + 1)) FROM {source}")
                assert totals == expected, source
                assert select_row(engine, f"SELECT count(*) FROM {source}") == expected[:1], source
