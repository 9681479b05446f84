#!/usr/bin/env python3
"""Times Tablelog, Delta and Iceberg alternately in one Spark application on one simulated store.

It needs pyspark and the connector jar. Times are in milliseconds.
"""

import argparse
import collections
import os
import statistics
import sys
import time
from pathlib import Path

from harness import SPARK_JAR, resolve_classpath, start_cluster
from pyspark.sql import SparkSession

ROW_COUNT = 20_000_000
SCAN_REPEAT_COUNT = 3
STREAM_COUNT = 8
STREAM_SECONDS = 20
WARM_UP_SECONDS = 5
MAX_STALENESS = "30s"
# The catalogs "tablelog", "stale" and "direct" share a warehouse. "stale" accepts the staleness
# that both peers are allowed, and "direct" uses no table server.
FORMATS = ["tablelog", "delta", "iceberg"]
SCHEMA = "id BIGINT, user_id BIGINT, amount DOUBLE, tag STRING, day INT"
# Each repeat uses another day, key and tag.
QUERIES = {
    "full scan": "SELECT sum(id), sum(user_id), round(sum(amount)), sum(length(tag)) FROM {table}",
    "one column, grouped": "SELECT day, sum(user_id) FROM {table} GROUP BY day ORDER BY day",
    "one partition": "SELECT sum(user_id), max(tag) FROM {table} WHERE day = {day}",
    "one partition, one column": "SELECT sum(user_id) FROM {table} WHERE day = {day}",
    "one partition, one tag": "SELECT sum(id) FROM {table} WHERE day = {day} AND tag = 'tag-{tag}'",
    "one key": "SELECT * FROM {table} WHERE id = {key}",
    "key range": "SELECT sum(user_id) FROM {table} WHERE id BETWEEN {key} AND {key} + 50000",
    "limit": "SELECT * FROM {table} LIMIT 10",
    "100 small files": "SELECT sum(user_id), sum(length(tag)) FROM {small_table}",
    "one small file": "SELECT sum(user_id), sum(length(tag)) FROM {small_table} WHERE day = {day}",
    "count": "SELECT count(*) FROM {table}",
    "count of a partition": "SELECT count(*) FROM {table} WHERE day = {day}",
    "maximum": "SELECT max(id) FROM {table}",
}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("empty_directory", type=Path)
parser.add_argument("suite", choices=["batch", "streams"])
parser.add_argument("--rounds", type=int, default=3, help="timed rounds, after one to warm up")
parser.add_argument("--threads", type=int, default=8, help="Spark's task threads")
parser.add_argument("--formats", nargs="+", choices=FORMATS, default=FORMATS, help="for batch")
arguments = parser.parse_args()
work_directory = arguments.empty_directory.resolve()
samples = collections.defaultdict(lambda: collections.defaultdict(list))


def start_spark(bucket):
    endpoint = os.environ["AWS_ENDPOINT_URL"]
    settings = {
        "spark.driver.memory": f"{arguments.threads * 1536}m",
        "spark.driver.extraClassPath": ":".join([str(SPARK_JAR), *resolve_classpath("peer-classpath")]),
        "spark.local.dir": work_directory,
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        "spark.sql.shuffle.partitions": 2 * arguments.threads,
        "spark.sql.parquet.compression.codec": "zstd",
        "spark.sql.streaming.numRecentProgressUpdates": 10_000,
        "spark.sql.warehouse.dir": f"s3a://{bucket}/delta",
        "spark.sql.extensions": "io.delta.sql.DeltaSparkSessionExtension",
        "spark.sql.catalog.spark_catalog": "org.apache.spark.sql.delta.catalog.DeltaCatalog",
        "spark.databricks.delta.snapshotPartitions": 2,
        "spark.databricks.delta.stalenessLimit": MAX_STALENESS,
        "spark.hadoop.fs.s3a.endpoint": endpoint,
        "spark.hadoop.fs.s3a.endpoint.region": os.environ["AWS_REGION"],
        "spark.hadoop.fs.s3a.path.style.access": "true",
        "spark.hadoop.fs.s3a.aws.credentials.provider": "software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider",
        "spark.hadoop.fs.s3a.change.detection.version.required": "false",
        "spark.sql.catalog.iceberg": "org.apache.iceberg.spark.SparkCatalog",
        "spark.sql.catalog.iceberg.type": "jdbc",
        "spark.sql.catalog.iceberg.uri": f"jdbc:sqlite:{work_directory}/iceberg.db?busy_timeout=60000",
        "spark.sql.catalog.iceberg.warehouse": f"s3://{bucket}/iceberg",
        "spark.sql.catalog.iceberg.io-impl": "org.apache.iceberg.aws.s3.S3FileIO",
        "spark.sql.catalog.iceberg.io.manifest.cache-enabled": "true",
        "spark.sql.catalog.iceberg.s3.endpoint": endpoint,
        "spark.sql.catalog.iceberg.s3.path-style-access": "true",
        "spark.sql.catalog.iceberg.table-default.commit.retry.num-retries": 10_000,
        "spark.sql.catalog.direct.servers": "",
        "spark.sql.catalog.stale.max-staleness": MAX_STALENESS,
    }
    for catalog in ("tablelog", "stale", "direct"):
        settings[f"spark.sql.catalog.{catalog}"] = "io.tablelog.spark.TablelogCatalog"
        settings[f"spark.sql.catalog.{catalog}.warehouse"] = os.environ["TABLELOG_WAREHOUSE"]
    session = SparkSession.builder.master(f"local[{arguments.threads}]").config(map=settings).getOrCreate()
    session.sparkContext.setLogLevel("ERROR")
    return session


def qualify_name(catalog, name):
    return f"{'spark_catalog' if catalog == 'delta' else catalog}.default.{name}"


def create_table(table_format, name):
    table = qualify_name(table_format, name)
    provider = "USING delta" if table_format == "delta" else ""
    spark.sql(f"CREATE TABLE {table} ({SCHEMA}) {provider} PARTITIONED BY (day)")
    return table


def select_rows(source, seed):
    """Generates incompressible amounts, skewed users, and 20 days of consecutive ids."""
    uniform = f"pmod(xxhash64(id, {seed}), 1000000)"
    return f"""SELECT id, bigint(pow({uniform} / 1e6, 4) * 1e7) AS user_id, double({uniform} / 100) AS amount,
        concat('tag-', pmod(xxhash64(id, {seed}, 1), 50000)) AS tag, int(id DIV {ROW_COUNT // 20} % 20) AS day
        FROM {source}"""


def rotate_list(items, count):
    return items[count % len(items) :] + items[: count % len(items)]


def time_statement(operation, statement, catalogs, name, **parameters):
    """Runs `statement` on the table `name` of each catalog, and checks that the results are equal."""
    results = []
    for catalog in catalogs:
        tables = {"table": qualify_name(catalog, name), "small_table": qualify_name(catalog, "small")}
        start = time.monotonic()
        rows = spark.sql(statement.format(**tables, **parameters)).collect()
        samples[operation][catalog].append(1000 * (time.monotonic() - start))
        results.append(len(rows) if "LIMIT" in statement else rows)
    if statement.startswith("SELECT"):
        assert all(result == results[0] for result in results), f"{operation} differs: {results}"


def run_batch_round(index):
    name = f"batch{index}"
    writers = rotate_list(arguments.formats, index)
    readers = writers + (["stale"] if "tablelog" in writers else [])
    for table_format in writers:
        create_table(table_format, name)
        if index == 0:
            rows = f"SELECT * EXCEPT (day), int(id DIV 1000) FROM ({select_rows('range(100000)', 0)})"
            spark.sql(f"INSERT INTO {create_table(table_format, 'small')} {rows}")
    time_statement("append 20M rows", "INSERT INTO {table} " + select_rows(f"range({ROW_COUNT})", index), writers, name)
    # Untimed: each format loads the metadata of its new version.
    for catalog in readers:
        for table_name in (name, "small"):
            spark.sql(f"SELECT * FROM {qualify_name(catalog, table_name)} WHERE id < 0").collect()
    for repeat in range(index * SCAN_REPEAT_COUNT, (index + 1) * SCAN_REPEAT_COUNT):
        parameters = {"day": repeat * 7 % 20, "key": (repeat + 1) * 7_654_321 % ROW_COUNT, "tag": repeat}
        for operation, query in QUERIES.items():
            time_statement(operation, query, rotate_list(readers, repeat), name, **parameters)
    small_input = f"range({ROW_COUNT}, {ROW_COUNT + 1000}, 1, 1)"
    time_statement("append 1,000 rows", "INSERT INTO {table} " + select_rows(small_input, index), writers, name)
    changes = select_rows(f"range({ROW_COUNT - 4_000_000}, {ROW_COUNT + 1_000_000}, 10)", -1)
    merge = f"MERGE INTO {{table}} t USING ({changes}) s ON t.day = s.day AND t.id = s.id"
    time_statement("MERGE", merge + " WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *", writers, name)
    time_statement("scan after MERGE", QUERIES["full scan"], writers, name)


def run_stream_round(index):
    for table_format in ["tablelog", "direct", "delta", "iceberg"]:
        name = f"stream_{table_format}{index}"
        table = create_table(table_format, name)
        source = spark.readStream.format("rate-micro-batch").options(rowsPerBatch=1000, numPartitions=1)
        source.load().selectExpr("value AS id").createOrReplaceTempView("ids")
        rows = spark.sql(select_rows("ids", index))
        queries = [
            rows.writeStream.format("delta" if table_format == "delta" else "parquet")
            .option("checkpointLocation", str(work_directory / f"{name}-{stream}"))
            .toTable(table)
            for stream in range(STREAM_COUNT)
        ]
        while not any(query.recentProgress or query.exception() for query in queries):
            time.sleep(0.05)
        skipped_counts = [len(query.recentProgress) for query in queries]
        time.sleep(STREAM_SECONDS if index else WARM_UP_SECONDS)
        batches = [batch for query, count in zip(queries, skipped_counts) for batch in query.recentProgress[count:]]
        for query in queries:
            assert query.exception() is None, query.exception()
        for query in queries:
            query.stop()
        if index == 0:
            continue
        latencies = [batch["durationMs"]["addBatch"] for batch in batches]
        samples["micro-batches per minute"][table_format].append(60 * len(batches) / STREAM_SECONDS)
        samples["write and commit, median ms"][table_format].append(statistics.median(latencies))
        samples["write and commit, maximum ms"][table_format].append(max(latencies))


def format_samples(values):
    return f"{statistics.median(values):.0f} ({min(values):.0f}-{max(values):.0f})" if values else ""


if __name__ == "__main__":
    work_directory.mkdir(parents=True, exist_ok=True)
    with start_cluster(work_directory / "cluster", server_count=1) as cluster:
        spark = start_spark(cluster["bucket"])
        for round_index in range(1 + arguments.rounds):
            {"batch": run_batch_round, "streams": run_stream_round}[arguments.suite](round_index)
            print(f"Round {round_index}:", {name: dict(values) for name, values in samples.items()}, file=sys.stderr)
            if round_index == 0:
                samples.clear()
        spark.stop()
    catalogs = sorted({catalog for by_catalog in samples.values() for catalog in by_catalog})
    print("median (range)", *catalogs, sep="|")
    for operation, by_catalog in samples.items():
        print(operation, *(format_samples(by_catalog[catalog]) for catalog in catalogs), sep="|")
