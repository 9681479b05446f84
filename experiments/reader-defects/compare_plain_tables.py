"""Shows the known wrong answers on tables that Iceberg and Delta wrote, without Tablelog.

Usage: compare_plain_tables.py CLASSPATH DIRECTORY

CLASSPATH has the Spark runtimes of Iceberg and Delta. Needs pyspark, pyarrow and pyiceberg[sql-sqlite].
"""

import sys
from pathlib import Path

import pyarrow
import pyarrow.parquet
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.table import StaticTable
from pyspark.sql import SparkSession

DIRECTORY = Path(sys.argv[2]).resolve()
SETTINGS = {
    "spark.driver.extraClassPath": sys.argv[1],
    "spark.driver.host": "127.0.0.1",
    "spark.ui.enabled": "false",
    "spark.sql.extensions": "io.delta.sql.DeltaSparkSessionExtension",
    "spark.sql.catalog.spark_catalog": "org.apache.spark.sql.delta.catalog.DeltaCatalog",
    "spark.databricks.delta.snapshotPartitions": "1",
    "spark.sql.catalog.plain": "org.apache.iceberg.spark.SparkCatalog",
    "spark.sql.catalog.plain.type": "hadoop",
    "spark.sql.catalog.plain.warehouse": str(DIRECTORY),
}
spark = SparkSession.builder.master("local[1]").config(map=SETTINGS).getOrCreate()


def print_result(name, expected, actual):
    print(f"{name}: expected {expected}, got {actual}")


def print_failure(name, action):
    try:
        print(f"{name}: {action()}")
    except Exception as error:
        print(f"{name}: {str(error)[:400]!r}")


def scan_column(table, column, row_filter="true"):
    path = max((DIRECTORY / "db" / table / "metadata").glob("v*.metadata.json"))
    scan = StaticTable.from_metadata(str(path)).scan(row_filter, selected_fields=(column,))
    return sorted(scan.to_arrow()[column].to_pylist(), key=str)


def compare_spark():
    spark.sql("CREATE TABLE plain.db.zeros AS SELECT -0.0D AS x FROM range(500)")
    print_result("Spark, x = 0", 500, spark.table("plain.db.zeros").where("x = 0").count())
    spark.sql("CREATE TABLE plain.db.sales (id int, store int, region string) PARTITIONED BY (store, region)")
    spark.sql("INSERT INTO plain.db.sales VALUES (1, 1, 'eu'), (2, 2, 'us'), (3, 3, NULL)")
    rows = spark.table("plain.db.sales").where("store = 1 OR region <> 'eu'")
    print_result("Spark, null partition", 2, rows.count())
    print_failure("Spark, NOT LIKE", spark.table("plain.db.sales").where("store = 1 OR region NOT LIKE 'e%'").collect)


def compare_footer_filters():
    for name, sql_type, values, condition in [
        ("nan", "double", pyarrow.array([1.0, float("nan")]), "v > 100"),
        ("millis", "timestamp", pyarrow.array([2000], pyarrow.timestamp("ms", "UTC")), "v > timestamp_seconds(1)"),
    ]:
        (DIRECTORY / name).mkdir(parents=True)
        pyarrow.parquet.write_table(pyarrow.table({"v": values}), DIRECTORY / name / "0.parquet")
        # Without bounds in the manifest, only the reader's own filter can skip rows.
        spark.sql(
            f"CREATE TABLE plain.db.{name} (v {sql_type}) TBLPROPERTIES"
            " ('write.metadata.metrics.default' = 'none', 'read.parquet.vectorization.enabled' = 'false')"
        )
        spark.sql(f"CALL plain.system.add_files('db.{name}', '`parquet`.`{DIRECTORY / name}`')")
        print_result(f"Spark, added {name}", 1, len(spark.table(f"plain.db.{name}").where(condition).collect()))


def compare_pyiceberg():
    # pyiceberg cannot decode the bounds that Iceberg stored before a widening.
    spark.sql(
        "CREATE TABLE plain.db.users (id int, visits int, score float, tags array<struct<a: int>>)"
        " TBLPROPERTIES ('write.metadata.metrics.default' = 'counts')"
    )
    spark.sql("INSERT INTO plain.db.users VALUES (1, 7, 0.1, NULL), (2, NULL, 0.5, array(struct(1)))")
    print_result("pyiceberg, null list", [None, [{"a": 1}]], scan_column("users", "tags"))
    spark.sql("ALTER TABLE plain.db.users ALTER COLUMN visits TYPE bigint")
    spark.sql("ALTER TABLE plain.db.users ALTER COLUMN score TYPE double")
    print_result("pyiceberg, widened int", [1], scan_column("users", "id", "visits < 5000000000"))
    print_result("pyiceberg, widened float", [1, 2], scan_column("users", "id", "score > 0.1"))
    spark.sql("CREATE TABLE plain.db.prices PARTITIONED BY (a, b) AS SELECT 1.5 AS a, 2.5 AS b")
    print_failure("pyiceberg, two decimal partitions", lambda: scan_column("prices", "a"))


def compare_added_files():
    rows = spark.sql("SELECT * FROM VALUES (0, 10, 20), (1, 11, 21), (NULL, 12, 22) AS t(store, id, other)")
    rows.write.partitionBy("store").parquet(f"{DIRECTORY}/lake")
    spark.sql("CREATE TABLE plain.db.stores (store int, id int, other int) PARTITIONED BY (store)")
    spark.sql(f"CALL plain.system.add_files('db.stores', '`parquet`.`{DIRECTORY}/lake`')")
    print_result("pyiceberg, unselected partition", [11], scan_column("stores", "id", "store = 1"))
    print_result("pyiceberg, partition 0", [0, 1, None], scan_column("stores", "store"))
    iceberg = spark._jvm.org.apache.iceberg
    table = iceberg.hadoop.HadoopTables().load(f"{DIRECTORY}/db/stores")
    records = iceberg.data.IcebergGenerics.read(table).build().iterator()
    print_result("IcebergGenerics", [10, 11, 12], sorted(row.getField("id") for row in records))


def compare_delta_file():
    rows = spark.sql("SELECT * FROM VALUES (1), (2), (NULL) AS t(id)")
    rows.write.parquet(f"{DIRECTORY}/parquet")
    rows.write.format("delta").option("delta.enableDeletionVectors", "true").save(f"{DIRECTORY}/delta")
    spark.sql(f"DELETE FROM delta.`{DIRECTORY}/delta` WHERE id = 2")
    (plain_file,), (delta_file,) = ((DIRECTORY / name).glob("part-*.parquet") for name in ("parquet", "delta"))
    print("Delta's file equals a plain file:", plain_file.read_bytes() == delta_file.read_bytes())


def compare_pyiceberg_file():
    catalog = SqlCatalog("sql", uri=f"sqlite:///{DIRECTORY}/catalog.db", warehouse=f"file://{DIRECTORY}/sql")
    catalog.create_namespace("db")
    rows = pyarrow.table([range(4)], schema=pyarrow.schema([pyarrow.field("id", "int64", metadata={"PARQUET:field_id": "1"})]))
    table = catalog.create_table("db.t", rows.schema)
    table.append(rows)
    (iceberg_file,) = (DIRECTORY / "sql").rglob("*.parquet")
    table.delete("id = 2")
    plain_file = DIRECTORY / "pyarrow.parquet"
    pyarrow.parquet.write_table(rows, plain_file, compression="zstd")
    print("pyiceberg's file equals a plain file:", plain_file.read_bytes() == iceberg_file.read_bytes())


compare_spark()
compare_footer_filters()
compare_pyiceberg()
compare_added_files()
compare_delta_file()
compare_pyiceberg_file()
