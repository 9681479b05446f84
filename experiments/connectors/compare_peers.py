#!/usr/bin/env python3
"""Times Tablelog, Delta and Iceberg alternately in one Spark application on one simulated store.

Usage: compare_peers.py EMPTY_DIRECTORY {batch|streams}, with pyspark installed and the jar built.
"""

import collections
import os
import statistics
import sys
import time
from pathlib import Path

from harness import SPARK_JAR, resolve_classpath, start_cluster
from pyspark.sql import SparkSession

CORE_COUNT = 8
ROW_COUNT = 20_000_000
REPEAT_COUNT = 3
SCAN_REPEAT_COUNT = 3
STREAM_COUNT = 8
STREAM_SECONDS = 20
# The catalogs "tablelog" and "direct" share a warehouse; only the first uses a table server.
FORMATS = ["tablelog", "delta", "iceberg"]
SCHEMA = "id BIGINT, user_id BIGINT, amount DOUBLE, tag STRING, day INT"
QUERIES = {
    "full scan": "SELECT sum(id), sum(user_id), round(sum(amount)), sum(length(tag)) FROM {}",
    "one column, grouped": "SELECT day, sum(user_id) FROM {} GROUP BY day ORDER BY day",
    "one partition": "SELECT sum(user_id), max(tag) FROM {} WHERE day = 7",
    "one key": "SELECT * FROM {} WHERE id = 12345678",
    "count": "SELECT count(*) FROM {}",
}

work_directory = Path(sys.argv[1]).resolve()
samples = collections.defaultdict(lambda: collections.defaultdict(list))


def start_spark(bucket):
    endpoint = os.environ["AWS_ENDPOINT_URL"]
    settings = {
        "spark.driver.memory": "12g",
        "spark.driver.extraClassPath": ":".join([str(SPARK_JAR), *resolve_classpath("peer-classpath")]),
        "spark.local.dir": work_directory,
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        "spark.sql.shuffle.partitions": 2 * CORE_COUNT,
        "spark.sql.parquet.compression.codec": "zstd",
        "spark.sql.streaming.numRecentProgressUpdates": 10_000,
        "spark.sql.warehouse.dir": f"s3a://{bucket}/delta",
        "spark.sql.extensions": "io.delta.sql.DeltaSparkSessionExtension",
        "spark.sql.catalog.spark_catalog": "org.apache.spark.sql.delta.catalog.DeltaCatalog",
        "spark.databricks.delta.snapshotPartitions": 2,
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
        "spark.sql.catalog.iceberg.s3.endpoint": endpoint,
        "spark.sql.catalog.iceberg.s3.path-style-access": "true",
        "spark.sql.catalog.iceberg.table-default.commit.retry.num-retries": 10_000,
        "spark.sql.catalog.direct.servers": "",
    }
    for catalog in ("tablelog", "direct"):
        settings[f"spark.sql.catalog.{catalog}"] = "io.tablelog.spark.TablelogCatalog"
        settings[f"spark.sql.catalog.{catalog}.warehouse"] = os.environ["TABLELOG_WAREHOUSE"]
    session = SparkSession.builder.master(f"local[{CORE_COUNT}]").config(map=settings).getOrCreate()
    session.sparkContext.setLogLevel("ERROR")
    return session


def create_table(table_format, name):
    table = f"{'spark_catalog' if table_format == 'delta' else table_format}.default.{name}"
    provider = "USING delta" if table_format == "delta" else ""
    spark.sql(f"CREATE TABLE {table} ({SCHEMA}) {provider} PARTITIONED BY (day)")
    return table


def select_rows(source, seed):
    """Generates incompressible amounts, skewed users, and 20 days of consecutive ids."""
    uniform = f"pmod(xxhash64(id, {seed}), 1000000)"
    return f"""SELECT id, bigint(pow({uniform} / 1e6, 4) * 1e7) AS user_id, double({uniform} / 100) AS amount,
        concat('tag-', pmod(xxhash64(id, {seed}, 1), 50000)) AS tag, int(id DIV {ROW_COUNT // 20} % 20) AS day
        FROM {source}"""


def time_statement(operation, statement, tables):
    """Runs `statement` on each format's table, and checks that the results are equal."""
    results = []
    for table_format, table in tables.items():
        start = time.monotonic()
        results.append(spark.sql(statement.format(table)).collect())
        samples[f"{operation}, s"][table_format].append(time.monotonic() - start)
    if statement.startswith("SELECT"):
        assert all(result == results[0] for result in results), f"{operation} differs: {results}"


def run_batch_round(index):
    order = FORMATS[index % 3 :] + FORMATS[: index % 3]
    tables = {table_format: create_table(table_format, f"batch{index}") for table_format in order}
    time_statement("append 20M rows", "INSERT INTO {} " + select_rows(f"range({ROW_COUNT})", index), tables)
    # Untimed: each format loads the metadata of its new version.
    for table in tables.values():
        spark.sql(f"SELECT * FROM {table} WHERE id < 0").collect()
    for operation, query in [*QUERIES.items()] * SCAN_REPEAT_COUNT:
        time_statement(operation, query, tables)
    small_input = f"range({ROW_COUNT}, {ROW_COUNT + 1000}, 1, 1)"
    time_statement("append 1,000 rows", "INSERT INTO {} " + select_rows(small_input, index), tables)
    changes = select_rows(f"range({ROW_COUNT - 4_000_000}, {ROW_COUNT + 1_000_000}, 10)", -1)
    merge = f"MERGE INTO {{}} t USING ({changes}) s ON t.day = s.day AND t.id = s.id"
    time_statement("MERGE 500,000 rows", merge + " WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *", tables)
    time_statement("full scan after MERGE", QUERIES["full scan"], tables)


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
        time.sleep(STREAM_SECONDS)
        batches = [batch for query, count in zip(queries, skipped_counts) for batch in query.recentProgress[count:]]
        for query in queries:
            assert query.exception() is None, query.exception()
        for query in queries:
            query.stop()
        latencies = [batch["durationMs"]["addBatch"] for batch in batches]
        samples["micro-batches per second"][table_format].append(len(batches) / STREAM_SECONDS)
        samples["write and commit, median ms"][table_format].append(statistics.median(latencies))
        samples["write and commit, maximum ms"][table_format].append(max(latencies))


if __name__ == "__main__":
    work_directory.mkdir(parents=True, exist_ok=True)
    with start_cluster(work_directory / "cluster", server_count=1) as cluster:
        spark = start_spark(cluster["bucket"])
        for round_index in range(1 + REPEAT_COUNT):
            {"batch": run_batch_round, "streams": run_stream_round}[sys.argv[2]](round_index)
            print(f"Round {round_index}:", {name: dict(values) for name, values in samples.items()}, file=sys.stderr)
            if round_index == 0:
                samples.clear()
        spark.stop()
    for operation, by_format in samples.items():
        cells = [f"{name} {statistics.median(values):.2f} ({min(values):.2f} to {max(values):.2f})" for name, values in sorted(by_format.items())]
        print(f"{operation}: {'; '.join(cells)}")
