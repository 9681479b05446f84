"""Tries catalog changes against the wrong answers of readers, in a proxy before a real server.

Usage: try_catalog_changes.py TABLELOG DIRECTORY PORT polars|pyiceberg
       try_catalog_changes.py TABLELOG DIRECTORY PORT spark ICEBERG_SPARK_RUNTIME EARLIER_TABLELOG

Uses PORT and the next two. EARLIER_TABLELOG must still import two-level lists.
Needs fastavro, pyarrow and pyiceberg, and polars or pyspark.
"""

import json
import subprocess
import sys
import time
import uuid
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from threading import Thread

import fastavro
import pyarrow
import pyarrow.parquet
import requests
from pyiceberg.catalog.rest import RestCatalog

TABLELOG, DIRECTORY, PORT = sys.argv[1], Path(sys.argv[2]).resolve(), int(sys.argv[3])
WAREHOUSE_OPTION = f"--warehouse={DIRECTORY}/warehouse"
SERVER_URI, PROXY_URI = (f"http://127.0.0.1:{PORT + offset}" for offset in (1, 2))
NAME_MAPPING = "schema.name-mapping.default"
printed_headers = []


class ProxyHandler(BaseHTTPRequestHandler):
    """Applies `change_metadata` to each load. A ValueError from it refuses the load."""

    change_metadata = None
    load_headers = None

    def do_GET(self):
        response = requests.get(SERVER_URI + self.path)
        status, body = response.status_code, response.json()
        if "metadata" in body:
            ProxyHandler.load_headers = dict(self.headers)
            try:
                ProxyHandler.change_metadata(body["metadata"])
            except ValueError as error:
                status, body = 400, {"error": {"message": str(error), "type": "Refusal", "code": 400}}
        content = json.dumps(body).encode()
        self.send_response(status)
        self.send_header("Content-Length", len(content))
        self.end_headers()
        self.wfile.write(content)

    def log_message(self, *arguments):
        pass


def run_command(*arguments, program=TABLELOG):
    subprocess.run([program, *map(str, arguments), WAREHOUSE_OPTION], check=True, stdout=subprocess.DEVNULL)


def write_parquet(rows, **options):
    path = DIRECTORY / uuid.uuid4().hex / "0.parquet"
    path.parent.mkdir()
    pyarrow.parquet.write_table(pyarrow.table(rows), path, **options)
    return path


def load_table(name, catalog="iceberg"):
    return RestCatalog("proxy", uri=f"{PROXY_URI}/{catalog}").load_table(f"default.{name}")


def run_attempts(changes, reads_by_label):
    for change in changes:
        ProxyHandler.change_metadata = change
        for label, read in reads_by_label.items():
            try:
                result = read()
            except Exception as error:
                result = f"{type(error).__name__} {str(error)[:300]!r}"
            print(f"{change.__name__}, {label}: {result}", flush=True)
            if ProxyHandler.load_headers not in printed_headers:
                printed_headers.append(ProxyHandler.load_headers)
                print(f"  new headers: {ProxyHandler.load_headers}")


def read_avro(location):
    with open(location.removeprefix("file:"), "rb") as file:
        reader = fastavro.reader(file)
        return reader, list(reader)


def write_avro(reader, records):
    """Writes `records` with the schema and metadata of `reader`."""
    path = DIRECTORY / f"{uuid.uuid4().hex}.avro"
    with path.open("wb") as file:
        fastavro.writer(file, json.loads(reader.metadata["avro.schema"]), records, metadata=reader.metadata)
    return path


def rewrite_manifests(metadata, change_manifests):
    """Passes the current snapshot's pairs of a manifest and its entries to `change_manifests`."""
    snapshot = metadata["snapshots"][-1]
    list_reader, manifests = read_avro(snapshot["manifest-list"])
    readers, entry_lists = zip(*(read_avro(manifest["manifest_path"]) for manifest in manifests))
    change_manifests(list(zip(manifests, entry_lists)))
    for manifest, reader, entries in zip(manifests, readers, entry_lists):
        path = write_avro(reader, entries)
        manifest.update(manifest_path=str(path), manifest_length=path.stat().st_size, existing_files_count=len(entries))
    snapshot["manifest-list"] = str(write_avro(list_reader, manifests))


def list_data_files(manifests):
    return [entry["data_file"] for manifest, entries in manifests if manifest["content"] == 0 for entry in entries]


def keep_metadata(metadata):
    pass


def declare_format_2(metadata):
    metadata["format-version"] = 2


def serve_format_2(metadata):
    name = metadata["location"].rstrip("/").rsplit("/", 1)[1]
    metadata.clear()
    metadata.update(requests.get(f"{SERVER_URI}/iceberg/v1/namespaces/default/tables/{name}").json()["metadata"])


def serve_position_deletes(metadata):
    format_2 = dict(metadata)
    serve_format_2(format_2)
    metadata["snapshots"][-1]["manifest-list"] = format_2["snapshots"][-1]["manifest-list"]


def renumber_fields_by_position(metadata):
    ids_by_name = {"b": 1, "a": 2}
    for schema in metadata["schemas"]:
        for field in schema["fields"]:
            field["id"] = ids_by_name[field["name"]]
    mapping = [{"field-id": field_id, "names": [name]} for name, field_id in ids_by_name.items()]
    metadata["properties"][NAME_MAPPING] = json.dumps(mapping)


def refuse_java_clients(metadata):
    if "PyIceberg" not in ProxyHandler.load_headers["User-Agent"]:
        raise ValueError("The table has imported files")


def disable_pushdown_by_properties(metadata):
    metadata["properties"]["write.metadata.metrics.default"] = "none"
    for name in ("spark.sql.iceberg.aggregate-push-down.enabled", "aggregate-push-down-enabled"):
        metadata["properties"][name] = "false"


def omit_row_counts(metadata):
    def change_manifests(manifests):
        for file in list_data_files(manifests):
            file["record_count"] = -1

    rewrite_manifests(metadata, change_manifests)


def add_empty_delete_file(metadata):
    columns = [("file_path", "string", 2147483546), ("pos", "int64", 2147483545)]
    fields = [pyarrow.field(name, kind, False, {"PARQUET:field_id": str(field_id)}) for name, kind, field_id in columns]
    path = write_parquet(pyarrow.schema(fields).empty_table())

    def change_manifests(manifests):
        entry = manifests[0][1][0]
        file = dict.fromkeys(entry["data_file"]) | {"content": 1, "file_format": "PARQUET", "partition": {}}
        file.update(file_path=str(path), record_count=0, file_size_in_bytes=path.stat().st_size)
        (delete_entries,) = (entries for manifest, entries in manifests if manifest["content"] == 1)
        delete_entries.append(entry | {"data_file": file, "sequence_number": metadata["last-sequence-number"]})

    rewrite_manifests(metadata, change_manifests)
    metadata["snapshots"][-1]["summary"]["total-delete-files"] = "1"


def disable_vectorization(metadata):
    metadata["properties"]["read.parquet.vectorization.enabled"] = "false"


def require_list_elements(metadata):
    for schema in metadata["schemas"]:
        schema["fields"][1]["type"]["element-required"] = True


def unmap_list_elements(metadata):
    mapping = json.loads(metadata["properties"][NAME_MAPPING])
    del mapping[1]["fields"]
    metadata["properties"][NAME_MAPPING] = json.dumps(mapping)


def refuse_two_level_lists(metadata):
    def check_footers(manifests):
        for file in list_data_files(manifests):
            schema = pyarrow.parquet.ParquetFile(file["file_path"].removeprefix("file:")).schema
            if any(column.max_repetition_level > 0 and column.path.count(".") < 2 for column in schema):
                raise ValueError(f"{file['file_path']} has a two-level list")

    rewrite_manifests(metadata, check_footers)


def change_value_field(metadata, attributes):
    for schema in metadata["schemas"]:
        for field in schema["fields"][1:]:
            field.update(attributes)


def declare_nanoseconds(metadata):
    change_value_field(metadata, {"type": "timestamptz_ns"})


def declare_initial_default(metadata):
    change_value_field(metadata, {"initial-default": 5})


def add_null_counts(metadata):
    def change_manifests(manifests):
        for file in list_data_files(manifests):
            file["value_counts"] = file["null_value_counts"] = [{"key": 2, "value": file["record_count"]}]

    rewrite_manifests(metadata, change_manifests)


def try_pyiceberg_reads():
    def read_values(name, row_filter="true", catalog="iceberg"):
        return load_table(name, catalog).scan(row_filter).to_arrow()["value"].cast("string").to_pylist()

    rows = {"id": [1], "value": [datetime(9999, 12, 31, tzinfo=UTC)]}
    path = write_parquet(rows, use_deprecated_int96_timestamps=True, store_schema=False)
    run_command("import", "prices", path.parent, "--create")
    reads = {
        "INT96 in format 2": lambda: read_values("prices"),
        "INT96 in format 3": lambda: read_values("prices", catalog="iceberg-v3"),
    }
    run_attempts([keep_metadata, declare_nanoseconds], reads)
    run_command("compact", "prices", "--all")
    run_attempts([keep_metadata], reads)

    run_command("create", "scores", "--schema=id bigint")
    run_command("append", "scores", write_parquet({"id": [1]}), "--no-batch-id")
    run_command("alter", "scores", "--add-column=value int")
    reads = {
        "all rows": lambda: read_values("scores"),
        "value != 5": lambda: read_values("scores", "value != 5"),
        "value != 5, not null": lambda: read_values("scores", "value != 5 and value is not null"),
    }
    run_attempts([keep_metadata, add_null_counts, declare_initial_default], reads)
    run_command("compact", "scores", "--all")
    run_attempts([keep_metadata], reads)


def try_polars_count():
    import polars

    run_command("create", "counted", "--schema=id bigint")
    run_command("append", "counted", write_parquet({"id": range(100)}), "--no-batch-id")

    def count_rows(catalog):
        return polars.scan_iceberg(load_table("counted", catalog)).select(polars.len()).collect().item()

    run_attempts([keep_metadata, add_empty_delete_file], {"Polars count in format 2": lambda: count_rows("iceberg")})
    reads = {
        "Polars count": lambda: count_rows("iceberg-v3"),
        "pyiceberg rows without columns": lambda: len(load_table("counted", "iceberg-v3").scan().select().to_arrow()),
        "pyiceberg next row id": lambda: load_table("counted", "iceberg-v3").metadata.next_row_id,
    }
    run_attempts([keep_metadata], reads)
    run_command("delete", "counted", "--where=id = 2", "--no-batch-id")
    run_attempts([keep_metadata, declare_format_2, serve_position_deletes, serve_format_2], reads)


def collect_column(spark, sql):
    return sorted((row[0] for row in spark.sql(sql).collect()), key=str)


def try_generics(spark):
    run_command("create", "mixed", "--schema=a bigint, b bigint")
    run_command("import", "mixed", write_parquet({"b": [20], "a": [10]}).parent)
    iceberg = spark._jvm.org.apache.iceberg
    catalog = iceberg.rest.RESTCatalog()
    catalog.setConf(spark._jsc.hadoopConfiguration())
    catalog.initialize("generics", {"uri": f"{PROXY_URI}/iceberg"})

    def read_generics():
        table = catalog.loadTable(iceberg.catalog.TableIdentifier.parse("default.mixed"))
        return sorted(row.getField("a") for row in iceberg.data.IcebergGenerics.read(table).build().iterator())

    reads = {
        "IcebergGenerics a": read_generics,
        "Spark a": lambda: collect_column(spark, "SELECT a FROM proxy.default.mixed"),
        "pyiceberg a": lambda: sorted(load_table("mixed").scan().to_arrow()["a"].to_pylist()),
    }
    run_attempts([keep_metadata, renumber_fields_by_position], reads)
    run_command("append", "mixed", write_parquet({"a": [11], "b": [21]}), "--no-batch-id")
    run_attempts([renumber_fields_by_position, refuse_java_clients], reads)
    run_command("compact", "mixed", "--all")
    run_attempts([keep_metadata], reads)


def try_distinct_count(spark):
    run_command("create", "counted", "--schema=id bigint")
    run_command("append", "counted", write_parquet({"id": range(8)}), "--no-batch-id")
    count_sql = "SELECT count(*) FROM proxy.default.counted"
    reads = {
        "Spark count(DISTINCT 1)": lambda: collect_column(spark, count_sql.replace("*", "DISTINCT 1")),
        "Spark count(*)": lambda: collect_column(spark, count_sql),
        "Spark count(*) opens files": lambda: "BatchScan" in collect_column(spark, f"EXPLAIN {count_sql}")[0],
        "pyiceberg count": lambda: load_table("counted").scan().count(),
    }
    run_attempts([keep_metadata, disable_pushdown_by_properties, omit_row_counts, add_empty_delete_file], reads)


def try_two_level_lists(spark):
    spark.conf.set("spark.sql.parquet.writeLegacyFormat", "true")
    spark.sql("SELECT id, array(id, id + 10) AS v FROM range(3)").write.parquet(f"{DIRECTORY}/legacy")
    run_command("create", "lists", "--schema=id bigint, v list<bigint>", program=sys.argv[6])
    run_command("import", "lists", DIRECTORY / "legacy", program=sys.argv[6])
    reads = {
        "Spark v": lambda: collect_column(spark, "SELECT v FROM proxy.default.lists"),
        "Spark first v": lambda: collect_column(spark, "SELECT v FROM proxy.default.lists LIMIT 1"),
        "Spark id": lambda: collect_column(spark, "SELECT id FROM proxy.default.lists"),
        "pyiceberg v": lambda: load_table("lists").scan().to_arrow()["v"].to_pylist(),
    }
    changes = [keep_metadata, disable_vectorization, require_list_elements, unmap_list_elements, refuse_two_level_lists]
    run_attempts(changes, reads)
    run_command("compact", "lists", "--all")
    run_attempts([keep_metadata], reads)


def try_java_readers():
    from pyspark.sql import SparkSession

    settings = {
        "spark.driver.extraClassPath": sys.argv[5],
        "spark.driver.host": "127.0.0.1",
        "spark.ui.enabled": "false",
        "spark.sql.catalog.proxy": "org.apache.iceberg.spark.SparkCatalog",
        "spark.sql.catalog.proxy.type": "rest",
        "spark.sql.catalog.proxy.uri": f"{PROXY_URI}/iceberg",
        "spark.sql.catalog.proxy.cache-enabled": "false",
    }
    spark = SparkSession.builder.master("local[1]").config(map=settings).getOrCreate()
    try_generics(spark)
    try_distinct_count(spark)
    try_two_level_lists(spark)


def wait_for_server(server):
    while server.poll() is None:
        try:
            if requests.get(f"{SERVER_URI}/iceberg/v1/config").ok:
                return
        except requests.ConnectionError:
            pass
        time.sleep(0.1)
    raise RuntimeError(f"The server exited with code {server.returncode}")


(DIRECTORY / "warehouse").mkdir(parents=True)
Thread(target=ThreadingHTTPServer(("127.0.0.1", PORT + 2), ProxyHandler).serve_forever, daemon=True).start()
server_options = [f"--port={PORT}", f"--http-port={PORT + 1}", "--no-maintenance", "--no-warm-up"]
with subprocess.Popen([TABLELOG, "server", WAREHOUSE_OPTION, *server_options]) as table_server:
    try:
        wait_for_server(table_server)
        {"polars": try_polars_count, "pyiceberg": try_pyiceberg_reads, "spark": try_java_readers}[sys.argv[4]]()
    finally:
        table_server.terminate()
