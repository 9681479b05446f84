"""Defects of readers. The README lists by name those that the export cannot avoid."""

import json
from datetime import UTC, datetime
from math import nan

import polars
import pyarrow
import pyarrow.fs
import pyarrow.parquet
import pytest
from pyiceberg.exceptions import ResolveError
from pyiceberg.table import StaticTable

from readers import open_catalog
from tables import alter_table, create_table, import_files


def mark_known_bug(name):
    return pytest.mark.xfail(reason=name, raises=AssertionError, strict=True)


def scan_ids(warehouse, table, row_filter):
    scan = warehouse.load_table(table).scan(row_filter, selected_fields=("id",))
    return scan.to_arrow()["id"].to_pylist()


@pytest.fixture(scope="module", autouse=True)
def create_tables(warehouse):
    rows = {"id": [1, 2], "visits": pyarrow.array([7, None], pyarrow.int32())}
    create_table(warehouse, "widened_visits", "id bigint, visits int", None, rows)
    alter_table(warehouse, "widened_visits", "--widen-column=visits bigint")
    partitions = ("0", "1", "__HIVE_DEFAULT_PARTITION__")
    files = {f"store={value}/0.parquet": {"id": [index]} for index, value in enumerate(partitions)}
    create_table(warehouse, "imported_stores", "id bigint, store int", "store")
    import_files(warehouse, "imported_stores", files)
    create_table(warehouse, "added_scores", "id bigint", None, {"id": [1]})
    alter_table(warehouse, "added_scores", "--add-column=score int")
    files = {"0.parquet": {"valid_to": [datetime(9999, 12, 31, tzinfo=UTC)]}}
    import_files(warehouse, "validity", files, "--create", use_deprecated_int96_timestamps=True)


@mark_known_bug("reports-pyiceberg-widened-column-filters")
def test_literal_beyond_the_former_type_matches_no_null(warehouse):
    assert scan_ids(warehouse, "widened_visits", "visits < 5000000000") == [1]


@mark_known_bug("iceberg-pyiceberg-imported-partition-filter-empty")
def test_filter_by_an_unselected_imported_partition(warehouse):
    assert scan_ids(warehouse, "imported_stores", "store = 1") == [1]


@mark_known_bug("iceberg-pyiceberg-misreads-nulls")
def test_imported_partitions_of_zero_and_null(warehouse):
    rows = warehouse.load_table("imported_stores").scan().to_arrow().sort_by("id")
    assert rows["store"].to_pylist() == [0, 1, None]


@mark_known_bug("iceberg-pyiceberg-not-equal-returns-added-nulls")
def test_inequality_matches_no_null_of_an_added_column(warehouse):
    assert scan_ids(warehouse, "added_scores", "score != 5") == []


@mark_known_bug("iceberg-pyiceberg-counts-null-partition")
def test_count_of_an_inequality_omits_a_null_partition(warehouse):
    rows = {"id": [1, 2, 3], "region": ["eu", "us", None]}
    create_table(warehouse, "regions", "id bigint, region string", "region", rows)
    table = warehouse.load_table("regions")
    if table.scan("region != 'eu' AND region IS NOT NULL").count() != 1:
        pytest.fail("The documented remedy counts other rows")
    assert table.scan("region != 'eu'").count() == 1


@mark_known_bug("iceberg-pyiceberg-overflows-imported-int96")
def test_imported_int96_beyond_the_nanosecond_range(warehouse):
    rows = warehouse.load_table("validity").scan().to_arrow()
    assert rows["valid_to"][0].as_py().year == 9999


@mark_known_bug("iceberg-pyiceberg-reads-empty-string-in-null-partition")
def test_migrated_null_partition_that_stores_an_empty_string(warehouse, tmp_path):
    path = tmp_path / "0.parquet"
    pyarrow.parquet.write_table(pyarrow.table({"id": [1], "country": [""]}), path)
    fields = [
        {"name": name, "type": type_name, "nullable": True, "metadata": {}}
        for name, type_name in (("id", "long"), ("country", "string"))
    ]
    actions = {
        "protocol": {"minReaderVersion": 1, "minWriterVersion": 2},
        "metaData": {
            "id": "1",
            "format": {"provider": "parquet", "options": {}},
            "schemaString": json.dumps({"type": "struct", "fields": fields}),
            "partitionColumns": ["country"],
            "configuration": {},
        },
        "add": {
            "path": path.name,
            "partitionValues": {"country": None},
            "size": path.stat().st_size,
            "modificationTime": 0,
            "dataChange": True,
        },
    }
    commit = "\n".join(json.dumps({name: action}) for name, action in actions.items())
    store = pyarrow.fs.S3FileSystem(
        endpoint_override=warehouse.catalog.properties["s3.endpoint"],
        region=warehouse.catalog.properties["s3.region"],
    )
    contents = {path.name: path.read_bytes(), f"_delta_log/{0:020}.json": commit.encode()}
    for key, content in contents.items():
        with store.open_output_stream(f"tablelog/delta/countries/{key}") as output:
            output.write(content)
    warehouse.run_command("migrate", "countries", "s3://tablelog/delta/countries")
    assert warehouse.load_table("countries").scan().to_arrow()["country"].to_pylist() == [None]


def test_negative_zero_equals_zero(warehouse, spark):
    create_table(warehouse, "zeros", "x double", None, {"x": [-0.0, -1.0] * 500})
    assert len(spark.run_sql("SELECT x FROM manifests.default.zeros WHERE x = 0")) == 500


@mark_known_bug("iceberg-pyiceberg-not-like-misses-truncated-partition")
def test_negated_prefix_longer_than_the_truncation(warehouse):
    rows = {"id": [1, 2], "code": ["ab", "ac"]}
    create_table(warehouse, "codes", "id bigint, code string", "truncate(1, code)", rows)
    assert scan_ids(warehouse, "codes", "code not like 'ab%'") == [2]


@mark_known_bug("iceberg-pyiceberg-in-misses-negative-zero")
def test_negative_zero_is_in_a_list_with_zero(warehouse):
    create_table(warehouse, "listed_zeros", "id bigint, x double", None, {"id": [1], "x": [-0.0]})
    assert scan_ids(warehouse, "listed_zeros", "x in (0, 7)") == [1]


@mark_known_bug("iceberg-spark-counts-distinct-constant")
def test_distinct_count_of_a_constant(warehouse, spark):
    sql = "SELECT count(DISTINCT 1) FROM manifests.default.widened_visits"
    assert spark.run_sql(sql) == spark.run_sql("SELECT count(DISTINCT 1)")


@pytest.mark.xfail(
    reason="iceberg-pyiceberg-fails-on-imported-arrow-types",
    raises=ResolveError,
    strict=True,
)
def test_imported_fixed_length_binary(warehouse):
    rows = {"code": pyarrow.array([b"ab"], pyarrow.binary(2))}
    create_table(warehouse, "imported_codes", "code binary", None)
    import_files(warehouse, "imported_codes", {"0.parquet": rows})
    assert len(warehouse.load_table("imported_codes").scan().to_arrow()) == 1


def test_inequality_in_a_disjunction_matches_no_null_partition(warehouse, spark):
    rows = {"id": [1, 2, 3], "store": [1, 2, 3], "region": ["eu", "us", None]}
    create_table(warehouse, "sales", "id bigint, store bigint, region string", "store,region", rows)
    sql = "SELECT id FROM manifests.default.sales WHERE store = 1 OR region <> 'eu'"
    assert len(spark.run_sql(sql)) == 2


@pytest.mark.xfail(
    polars.__version__.startswith(("1.33.", "1.38.")),
    reason="iceberg-old-polars-counts-no-rows",
    raises=AssertionError,
    strict=True,
)
def test_count_with_deletion_vectors(warehouse):
    create_table(warehouse, "counted", "id bigint", None, {"id": list(range(100))})
    warehouse.run_command("delete", "counted", "--where", "id = 2", "--no-batch-id")
    table = open_catalog(f"{warehouse.uri}-v3").load_table("default.counted")
    assert polars.scan_iceberg(table).select(polars.len()).collect().item() == 99


@pytest.mark.parametrize(
    "catalog_suffix",
    [
        "",
        pytest.param(
            "-v3",
            marks=pytest.mark.xfail(
                polars.__version__.startswith("1.38."),
                reason="iceberg-polars-tail-panics-on-format-3",
                raises=polars.exceptions.PanicException,
                strict=True,
            ),
        ),
    ],
)
def test_tail_with_deletion_vectors(warehouse, catalog_suffix):
    name = f"tail{catalog_suffix.replace('-', '_')}"
    create_table(warehouse, name, "id bigint", None, {"id": range(5)}, {"id": range(5, 10)})
    warehouse.run_command("delete", name, "--where", "id IN (1, 8)", "--no-batch-id")
    table = open_catalog(warehouse.uri + catalog_suffix).load_table(("default", name))
    expected = polars.scan_iceberg(table).collect().tail(4)["id"].to_list()
    assert len(expected) == 4
    assert polars.scan_iceberg(table).tail(4).collect()["id"].to_list() == expected


@mark_known_bug("iceberg-polars-time-travel-uses-current-schema")
def test_time_travel_returns_a_dropped_column(warehouse):
    create_table(warehouse, "dropped_score", "id bigint, score int", None, {"id": [1]})
    version = warehouse.load_table("dropped_score").current_snapshot().snapshot_id
    alter_table(warehouse, "dropped_score", "--drop-column=score")
    scan = polars.scan_iceberg(warehouse.load_table("dropped_score"), snapshot_id=version)
    assert scan.collect().columns == ["id", "score"]


@pytest.mark.xfail(
    polars.__version__.startswith("1.38."),
    reason="iceberg-old-polars-misses-nan",
    raises=AssertionError,
    strict=True,
)
def test_nan_exceeds_zero_on_format_3(warehouse):
    create_table(warehouse, "nan_scores", "score double", None, {"score": [nan, -1.0, 2.0]})
    table = open_catalog(warehouse.uri + "-v3").load_table(("default", "nan_scores"))
    assert len(polars.scan_iceberg(table).filter(polars.col("score") > 0).collect()) == 2


@mark_known_bug("fix14-pyiceberg-time-travel-filters-reused-name")
def test_filter_by_a_reused_name_in_a_metadata_file(warehouse):
    create_table(warehouse, "reused_score", "score bigint", None, {"score": [10, 20]})
    version = warehouse.load_table("reused_score").current_snapshot().snapshot_id
    alter_table(warehouse, "reused_score", "--drop-column=score", "--add-column=score bigint")
    location = warehouse.load_table("reused_score").metadata_location
    table = StaticTable.from_metadata(location, warehouse.catalog.properties)
    assert table.scan("score > 15", snapshot_id=version).to_arrow()["score"].to_pylist() == [20]
