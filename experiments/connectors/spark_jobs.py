"""The Spark applications of the fault test. Each can be killed at any time and run again."""

import json
import sys
from pathlib import Path

from pyspark.sql import SparkSession

spark = SparkSession.builder.getOrCreate()


def create_input(row_count, batch_count):
    spark.sql(f"""CREATE TABLE input PARTITIONED BY (batch) AS
        SELECT id, id * {batch_count} DIV {row_count} AS batch FROM range({row_count})""")


def run_stream(writer, checkpoint):
    rows = spark.readStream.option("max-files-per-trigger", 1).table("input")
    rows = rows.selectExpr(f"'{writer}' AS writer", "id", "int(id % 3) AS p", "'appended' AS state")
    stream = rows.writeStream.option("checkpointLocation", checkpoint).trigger(availableNow=True)
    stream.toTable("events").awaitTermination()


def run_merge(writers, row_count, result_path):
    spark.sql(f"""CREATE TEMPORARY VIEW changes AS
        SELECT explode(split('{writers}', ',')) AS writer, id, int(id % 3) AS p, 'merged' AS state
        FROM range(0, {row_count}, 2)""")
    result = spark.sql("""CALL lake.system.merge(table => 'events', source => 'changes',
        key => 'p, writer, id', reservation => '30s', writer_id => 'merge', batch_number => 0)""")
    with Path(result_path).open("a") as output:
        print(json.dumps(result.first().asDict()), file=output)


globals()[sys.argv[1]](*sys.argv[2:])
