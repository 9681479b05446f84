"""Each reader must return the rows that `tablelog query` returns at the same version."""

import re
from concurrent.futures import ThreadPoolExecutor

import pyarrow
import pytest
import requests
from polars.exceptions import SchemaError, SchemaFieldNotFoundError

from readers import open_catalog
from rows import count_rows
from tables import CASES, TABLES, create_table, import_files

STREAM_COUNT, BATCH_COUNT, MERGE_COUNT = 2, 8, 4

# The cases that fail in the reader: a pattern of test ids, the error's type, and the cause.
READER_DEFECTS = [
    ("trino-imported_millis:", RuntimeError, "Trino refuses milliseconds with a time zone"),
    (
        "spark(-planned|-declared)?-imported_unsigned:",
        RuntimeError,
        "Spark refuses unsigned integers",
    ),
    (".*pyiceberg.*-nested:$", AssertionError, "pyiceberg returns a null list of structs as []"),
    (".*pyiceberg-widened_float:x", AssertionError, "pyiceberg rounds the literal to a float"),
    ("polars-imported", SchemaFieldNotFoundError, "Polars' own reader ignores the name mapping"),
    ("polars-widened_decimal:", SchemaError, "Polars' own reader does not widen decimals"),
]


@pytest.fixture(scope="session")
def created_tables(warehouse):
    """Creates the tables and caches their expected rows. Returns a future for each."""

    def prepare_table(table):
        TABLES[table][0](warehouse, table)
        version = warehouse.load_table(table).current_snapshot().snapshot_id
        for case_table, condition in CASES:
            if case_table == table:
                warehouse.query_rows(table, condition, version)

    with ThreadPoolExecutor(8) as threads:
        yield {table: threads.submit(prepare_table, table) for table in TABLES}


@pytest.mark.parametrize(
    ("table", "condition"),
    CASES,
    ids=[
        f"{table}:{condition.format_sql('')[:30] if condition else ''}"
        for table, condition in CASES
    ],
)
def test_rows_equal_query(
    request, created_tables, warehouse, all_readers, reader_name, table, condition
):
    created_tables[table].result()
    for pattern, error_type, reason in READER_DEFECTS:
        if re.match(pattern, request.node.callspec.id):
            request.applymarker(pytest.mark.xfail(reason=reason, raises=error_type, strict=True))
    warehouse.check_rows(all_readers[reader_name](table, condition), table, condition)


@pytest.mark.parametrize("keeps_imported_files", [True, False])
def test_reads_are_current_versions_under_writes(warehouse, all_readers, keeps_imported_files):
    table = f"changing_{keeps_imported_files}".lower()
    files = {f"tag={tag}/0.parquet": {"id": range(50), "score": [0] * 50} for tag in ("a", "b")}
    import_files(warehouse, table, files, "--create")
    warehouse.run_command("alter", table, "--rename-column=score=points")
    # Polars' own reader needs field ids, so its table's imported files are rewritten first.
    if not keeps_imported_files:
        warehouse.run_command("compact", table, "--all")
    else:
        all_readers = {name: read for name, read in all_readers.items() if name != "polars"}
    schema = warehouse.load_table(table).schema()

    def get_head_version():
        return warehouse.load_table(table).current_snapshot().snapshot_id

    acknowledged_versions = [get_head_version()]

    def run_stream(stream):
        for batch in range(BATCH_COUNT):
            rows = {"id": [100 * stream + batch] * 2, "points": [batch] * 2, "tag": ["c", "d"]}
            acknowledged_versions.append(warehouse.write_rows("append", table, pyarrow.table(rows)))

    def run_merges():
        for merge in range(1, MERGE_COUNT + 1):
            rows = pyarrow.table(
                {"id": [merge, 50 + merge], "points": [merge] * 2, "tag": ["a"] * 2}
            )
            acknowledged_versions.append(warehouse.write_rows("merge", table, rows, "--on=id,tag"))
            if not keeps_imported_files:
                warehouse.run_command("compact", table)
            warehouse.run_command("cleanup", table, "--retention=1h")

    def record_reads(names):
        reads = []
        while not all(writer.done() for writer in writers):
            for name in names:
                lowest_version = max(acknowledged_versions)
                rows = count_rows(all_readers[name](table, None), schema)
                reads.append((name, range(lowest_version, get_head_version() + 1), rows))
        return reads

    # The Spark readers share one shell.
    groups = [[name] for name in all_readers if "spark" not in name]
    groups.append([name for name in all_readers if "spark" in name])
    for read_rows in all_readers.values():
        warehouse.check_rows(read_rows(table, None), table)
    with ThreadPoolExecutor(16) as threads:
        writers = [threads.submit(run_stream, stream + 1) for stream in range(STREAM_COUNT)]
        writers.append(threads.submit(run_merges))
        reads = [read for group in threads.map(record_reads, groups) for read in group]
        for writer in writers:
            writer.result()

    matched_versions = {name: [0] for name in all_readers}
    for name, versions, rows in reads:
        matches = [
            version
            for version in versions
            if version >= matched_versions[name][-1]
            and count_rows(warehouse.query_rows(table, None, version), schema) == rows
        ]
        assert matches, f"A result of {name} equals no version in {versions}"
        matched_versions[name].append(matches[0])
    for name, versions in matched_versions.items():
        print(f"{name}: {len(versions) - 1} reads of {len(set(versions)) - 1} versions")
        assert len(set(versions)) > 2


def test_pyiceberg_scans_the_version_that_it_loaded(warehouse):
    create_table(warehouse, "loaded", "id bigint, tag string", None, {"id": [1], "tag": ["a"]})
    loaded = open_catalog(warehouse.uri, plans_on_server=True).load_table("default.loaded")
    warehouse.write_rows("append", "loaded", pyarrow.table({"id": [2], "tag": ["b"]}))
    assert loaded.scan().to_arrow().to_pylist() == [{"id": 1, "tag": "a"}]
    warehouse.run_command("drop", "loaded")
    rows = {"salary": [90000], "name": ["x"]}
    create_table(warehouse, "loaded", "salary bigint, name string", None, rows)
    assert loaded.scan().to_arrow().to_pylist() == [{"id": 1, "tag": "a"}]


def test_incremental_reads_are_refused(warehouse, spark):
    create_table(warehouse, "growing", "id bigint", None, {"id": [1]}, {"id": [2]})
    for option in ("'start-snapshot-id', '2'", "'start-timestamp', '1'"):
        with pytest.raises(RuntimeError, match="not a parent ancestor|Cannot find snapshot"):
            spark.run_sql(
                "CALL manifests.system.create_changelog_view("
                f"table => 'default.growing', options => map({option}))"
            )
            spark.run_sql("SELECT * FROM growing_changes")
    for catalog in ("manifests", "planned", "format3"):
        with pytest.raises(RuntimeError, match="not supported in changelog scans"):
            spark.run_sql(f"SELECT * FROM {catalog}.default.growing.changes")


def test_writes_are_refused(warehouse, trino, spark):
    create_table(warehouse, "guarded", "id bigint", None, {"id": [1]})
    with pytest.raises(Exception, match="read-only"):
        warehouse.load_table("guarded").transaction().set_properties(a="b").commit_transaction()
    for shell, table in ((trino, "guarded"), (spark, "manifests.default.guarded")):
        for statement in ("INSERT INTO {} VALUES (2)", "DELETE FROM {}", "DROP TABLE {}"):
            with pytest.raises(RuntimeError, match="read-only"):
                shell.run_sql(statement.format(table))
    assert trino.run_sql("SELECT * FROM guarded") == [[1]]
    warehouse.run_command("verify", "guarded")


def test_export_becomes_a_plain_iceberg_table(warehouse, spark):
    create_table(warehouse, "leaving", "id bigint, tag string", "tag", {"id": [1], "tag": ["a"]})
    warehouse.run_command("alter", "leaving", "--set-property=retention=36500d")
    response = requests.post(f"{warehouse.uri}/v1/namespaces/default/tables/leaving/export")
    location = response.json()["metadata-location"]
    spark.run_sql(f"CALL plain.system.register_table('default.leaving', '{location}')")
    warehouse.check_rows(spark.run_sql("SELECT * FROM plain.default.leaving"), "leaving")
    spark.run_sql("INSERT INTO plain.default.leaving VALUES (2, 'b')")
    warehouse.run_command("delete", "leaving", "--where=true", "--no-batch-id")
    warehouse.run_command("cleanup", "leaving", "--full-sweep")
    assert spark.run_sql("SELECT sum(id) AS n FROM plain.default.leaving") == [{"n": 3}]
