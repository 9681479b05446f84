"""Unmodified Iceberg readers behind one interface: read_rows(table, condition)."""

import json
import operator
import os
import subprocess
from dataclasses import dataclass
from datetime import date, datetime
from decimal import Decimal
from functools import partial
from pathlib import Path

import polars
from pyiceberg import expressions
from pyiceberg.catalog.rest import RestCatalog

DIRECTORY = Path(__file__).resolve().parent
OPERATORS = {
    "=": (operator.eq, expressions.EqualTo),
    "<": (operator.lt, expressions.LessThan),
    ">": (operator.gt, expressions.GreaterThan),
}


@dataclass(frozen=True)
class Condition:
    """Compares a column with a value. "= None" stands for IS NULL."""

    column: str
    comparison: str
    value: object

    def format_sql(self, quote='"'):
        column = f"{quote}{self.column}{quote}"
        if self.value is None:
            return f"{column} IS NULL"
        if isinstance(self.value, datetime):
            literal = f"TIMESTAMP '{self.value.replace(tzinfo=None)}'"
        elif isinstance(self.value, date):
            literal = f"DATE '{self.value}'"
        else:
            literal = repr(self.value) if isinstance(self.value, str) else self.value
        return f"{column} {self.comparison} {literal}"

    def create_iceberg_expression(self):
        if self.value is None:
            return expressions.IsNull(self.column)
        return OPERATORS[self.comparison][1](self.column, self.value)

    def create_polars_expression(self):
        column = polars.col(self.column)
        if self.value is None:
            return column.is_null()
        return OPERATORS[self.comparison][0](column, self.value)


def format_select(table, condition, quote='"'):
    return f"SELECT * FROM {table}" + (f" WHERE {condition.format_sql(quote)}" if condition else "")


class Shell:
    """A JVM that runs ENGINE/ENGINEShell.java."""

    def __init__(self, engine, java_home, options, arguments, log_directory):
        project = DIRECTORY / engine.lower()
        subprocess.run(
            ["./mvnw", "--batch-mode", "--quiet", "--file", project / "pom.xml"]
            + ["dependency:build-classpath", "-Dmdep.outputFile=target/classpath.txt"],
            cwd=DIRECTORY.parents[1],
            check=True,
        )
        with open(log_directory / f"{engine}.log", "w") as log:
            self.process = subprocess.Popen(
                [Path(java_home, "bin/java") if java_home else "java", "-Xmx2g", *options]
                + ["-Duser.timezone=UTC", "-Dfile.encoding=UTF-8", "-XX:ActiveProcessorCount=4"]
                + ["-cp", (project / "target/classpath.txt").read_text()]
                + [project / f"{engine}Shell.java", *arguments],
                cwd=log_directory,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                encoding="utf-8",
            )

    def run_sql(self, sql):
        print(sql, file=self.process.stdin, flush=True)
        for line in self.process.stdout:
            if line.startswith("{"):
                result = json.loads(line, parse_float=Decimal)
                if "error" in result:
                    raise RuntimeError(result["error"])
                return result["rows"]
        raise RuntimeError("The JVM has exited; see its log")

    def close(self):
        self.process.kill()
        self.process.wait()


def start_trino(uri, log_directory):
    options = ["--add-modules=jdk.incubator.vector"]
    return Shell("Trino", os.environ["TRINO_JAVA_HOME"], options, [uri], log_directory)


def start_spark(uri, log_directory):
    """Defines several catalogs on `uri`, and "plain", which Tablelog does not serve."""
    common = {
        "": "org.apache.iceberg.spark.SparkCatalog",
        ".cache-enabled": "false",
        ".io-impl": "org.apache.iceberg.io.ResolvingFileIO",
        ".s3.endpoint": os.environ["AWS_ENDPOINT_URL"],
        ".s3.path-style-access": "true",
    }
    rest = common | {".type": "rest", ".uri": uri}
    catalogs = {
        "manifests": rest,
        "planned": rest | {".scan-planning-mode": "server"},
        "format3": rest | {".uri": f"{uri}-v3"},
        "planned3": rest | {".uri": f"{uri}-v3", ".scan-planning-mode": "server"},
        "declared": rest | {".header.X-Tablelog-Reader": "server-planning"},
        "declared3": rest | {".uri": f"{uri}-v3", ".header.X-Tablelog-Reader": "server-planning"},
        "shared": rest | {".header.X-Tablelog-Reader": "shared-deletes"},
        "plain": common | {".type": "hadoop", ".warehouse": log_directory / "plain"},
    }
    options = [
        f"-Dspark.sql.catalog.{catalog}{key}={value}"
        for catalog, properties in catalogs.items()
        for key, value in properties.items()
    ] + [
        f"--add-opens=java.base/{package}=ALL-UNNAMED"
        for package in ("java.lang", "java.nio", "sun.nio.ch", "sun.util.calendar")
    ]
    options += ["-Dspark.ui.enabled=false", "-Dspark.driver.host=127.0.0.1"]
    return Shell("Spark", os.environ.get("JAVA_HOME"), options, [], log_directory)


def open_catalog(uri, plans_on_server=False, declaration=None):
    properties = {
        "uri": uri,
        "s3.endpoint": os.environ["AWS_ENDPOINT_URL"],
        "s3.region": os.environ["AWS_REGION"],
        "rest-scan-planning-enabled": str(plans_on_server).lower(),
    }
    if declaration:
        properties["header.X-Tablelog-Reader"] = declaration
    return RestCatalog("tablelog", **properties)


def create_readers(uri, trino, spark):
    """Returns a function read_rows(table, condition) for each reader's name."""

    def read_with_spark(catalog):
        return lambda table, condition: spark.run_sql(
            format_select(f"{catalog}.default.{table}", condition, "`")
        )

    def read_with_pyiceberg(catalog):
        return lambda table, condition: (
            catalog.load_table(("default", table))
            .scan(condition.create_iceberg_expression() if condition else expressions.AlwaysTrue())
            .to_arrow()
            .to_pylist()
        )

    def read_with_polars(table, condition, **options):
        frame = polars.scan_iceberg(open_catalog(uri).load_table(("default", table)), **options)
        if condition:
            frame = frame.filter(condition.create_polars_expression())
        return frame.collect().to_arrow().to_pylist()

    return {
        "trino": lambda table, condition: trino.run_sql(format_select(table, condition)),
        "spark": read_with_spark("manifests"),
        "spark-planned": read_with_spark("planned"),
        "spark-declared": read_with_spark("declared"),
        "pyiceberg": read_with_pyiceberg(open_catalog(uri)),
        "polars": read_with_polars,
        "polars-pyiceberg": partial(read_with_polars, reader_override="pyiceberg"),
    }
