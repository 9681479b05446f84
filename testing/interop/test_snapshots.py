"""Time travel, metadata tables and Iceberg format 3."""

from datetime import UTC, datetime

import polars
import pytest

from readers import open_catalog
from tables import create_with_vectors

TABLE = "history"

# Version 2 appends, the next two delete, and the last updates a row.
ROW_COUNTS_BY_VERSION = {2: 3000, 3: 2970, 4: 2969, 5: 2969}


@pytest.fixture(scope="module", autouse=True)
def history(warehouse):
    create_with_vectors(warehouse, TABLE)


def read_column(spark, sql):
    return [next(iter(row.values())) for row in spark.run_sql(sql)]


@pytest.mark.parametrize(("version", "row_count"), ROW_COUNTS_BY_VERSION.items())
def test_time_travel(warehouse, trino, spark, version, row_count):
    loaded = warehouse.load_table(TABLE)
    time = datetime.fromtimestamp((loaded.snapshot_by_id(version).timestamp_ms + 1) / 1000, UTC)
    literal = time.strftime("%Y-%m-%d %H:%M:%S.%f")[:-3]
    for source in (
        f"{TABLE} FOR VERSION AS OF {version}",
        f"{TABLE} FOR TIMESTAMP AS OF TIMESTAMP '{literal} UTC'",
        f'"{TABLE}:v{version}"',
        f'"{TABLE}:{time.strftime("%Y%m%d%H%M%S%f")[:-3]}"',
    ):
        typed_source = source.replace(f"AS OF {version}", f"AS OF BIGINT '{version}'")
        assert trino.run_sql(f"SELECT count(*) FROM {typed_source}") == [[row_count]]
        for catalog in ("manifests", "planned"):
            sql = f"SELECT count(*) FROM {catalog}.default.{source}".replace('"', "`")
            assert read_column(spark, sql) == [row_count]
    assert len(loaded.scan(snapshot_id=version).to_arrow()) == row_count
    assert len(polars.scan_iceberg(loaded, snapshot_id=version).collect()) == row_count
    assert len(warehouse.load_table(f"{TABLE}:v{version}").scan().to_arrow()) == row_count


@pytest.mark.parametrize(
    ("name", "column", "expected"),
    [
        ("snapshots", "snapshot_id", [1, 2, 3, 4, 5]),
        ("history", "snapshot_id", [1, 2, 3, 4, 5]),
        ("partitions", "record_count", [1000, 1000, 1001]),
        ("files", "content", [0, 0, 0, 0, 1, 1, 1]),
    ],
)
def test_metadata_tables(warehouse, trino, spark, name, column, expected):
    for catalog in ("manifests", "planned"):
        rows = spark.run_sql(f"SELECT * FROM {catalog}.default.{TABLE}.{name}")
        assert sorted(row[column] for row in rows) == expected
    rows = trino.run_sql(f'SELECT {column} FROM "{TABLE}${name}"')
    # Trino adds the rows of delete files to a partition's count.
    assert sorted(row[0] for row in rows) == (
        [1010, 1011, 1012] if name == "partitions" else expected
    )
    inspected = getattr(warehouse.load_table(TABLE).inspect, name)()
    assert sorted(inspected[column].to_pylist()) == expected


def test_format_3_has_the_same_rows(warehouse, trino, spark):
    loaded = open_catalog(f"{warehouse.uri}-v3").load_table(("default", TABLE))
    assert loaded.format_version == 3
    for rows in (
        trino.run_sql(f"SELECT * FROM format3.default.{TABLE}"),
        spark.run_sql(f"SELECT * FROM format3.default.{TABLE}"),
        spark.run_sql(f"SELECT * FROM planned3.default.{TABLE}"),
        loaded.scan().to_arrow().to_pylist(),
        polars.scan_iceberg(loaded).collect().to_arrow().to_pylist(),
    ):
        warehouse.check_rows(rows, TABLE)


def test_format_3_keeps_the_id_of_an_updated_row(spark):
    sql = (
        "SELECT _row_id AS row_id, _last_updated_sequence_number AS version"
        f" FROM format3.default.{TABLE} VERSION AS OF {{}} WHERE id = 4"
    )
    [before], [after] = spark.run_sql(sql.format(4)), spark.run_sql(sql.format(5))
    assert (before["version"], after["version"]) == (2, 5)
    assert before["row_id"] == after["row_id"]


def test_server_plan_refuses_the_version_of_the_last_update(spark):
    for query in ("SELECT {} FROM {}", "SELECT id FROM {1} WHERE {0} > 4"):
        with pytest.raises(RuntimeError, match="plan from manifests"):
            spark.run_sql(
                query.format("_last_updated_sequence_number", f"planned3.default.{TABLE}")
            )
