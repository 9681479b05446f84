"""Starts one local cluster, Trino and Spark for all tests."""

import json
import os
import subprocess
from contextlib import closing
from decimal import Decimal
from functools import cache

import pyarrow
import pyarrow.parquet
import pytest

import readers
from rows import count_rows

TABLELOG = os.environ.get("TABLELOG", str(readers.DIRECTORY.parents[1] / "tablelog"))
READER_NAMES = [
    "trino",
    "spark",
    "spark-planned",
    "spark-declared",
    "pyiceberg",
    "polars",
    "polars-pyiceberg",
]


def run_tablelog(*arguments):
    command = [TABLELOG, "--json", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, encoding="utf-8", check=False)
    assert result.returncode == 0, f"{arguments}: {result.stdout} {result.stderr}"
    return json.loads(result.stdout, parse_float=Decimal)


class Warehouse:
    """The cluster, as the command line and the Iceberg catalog show it."""

    def __init__(self, directory, cluster):
        self.directory = directory
        self.uri = cluster["iceberg_rest_endpoint"]
        self.catalog = readers.open_catalog(self.uri)

    run_command = staticmethod(run_tablelog)

    def write_rows(self, command, table, rows, *options):
        """Runs `append` or `merge` on a pyarrow table, and returns the committed version."""
        path = self.directory / f"{os.urandom(8).hex()}.parquet"
        pyarrow.parquet.write_table(rows, path)
        return run_tablelog(command, table, path, "--no-batch-id", *options)["version"]

    def load_table(self, table):
        return self.catalog.load_table(("default", table))

    @cache  # noqa: B019 - the one instance lives as long as the session.
    def query_rows(self, table, condition, version):
        sql = readers.format_select(table, condition)
        return run_tablelog("query", sql, "--version", version, "--threads", 2)

    def check_rows(self, actual_rows, table, condition=None):
        """Compares with `tablelog query`. The table must not be changing."""
        loaded = self.load_table(table)
        expected_rows = self.query_rows(table, condition, loaded.current_snapshot().snapshot_id)
        assert expected_rows or not condition, "The condition selects no row"
        expected = count_rows(expected_rows, loaded.schema())
        actual = count_rows(actual_rows, loaded.schema())
        assert actual == expected, f"missing: {expected - actual}; extra: {actual - expected}"


@pytest.fixture(scope="session")
def warehouse(tmp_path_factory):
    directory = tmp_path_factory.mktemp("interop")
    location = ["--directory", directory / "cluster"]
    cluster = run_tablelog("cluster", "up", *location, "--storage-nodes", 1, "--table-servers", 2)
    os.environ.update(cluster["environment"])
    try:
        yield Warehouse(directory, cluster)
    finally:
        run_tablelog("cluster", "down", *location)


@pytest.fixture(scope="session")
def trino(warehouse):
    with closing(readers.start_trino(warehouse.uri, warehouse.directory)) as shell:
        yield shell


@pytest.fixture(scope="session")
def spark(warehouse):
    with closing(readers.start_spark(warehouse.uri, warehouse.directory)) as shell:
        yield shell


@pytest.fixture(scope="session")
def all_readers(warehouse, trino, spark):
    return readers.create_readers(warehouse.uri, trino, spark)


@pytest.fixture(params=READER_NAMES)
def reader_name(request):
    return request.param
