"""The class path and the local cluster of the peer comparison."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parent.parent
SPARK_JAR = REPOSITORY / "connectors/spark/target/tablelog-spark.jar"


def resolve_classpath(name):
    """Returns the jars that the Maven project in the directory `name` depends on."""
    with tempfile.NamedTemporaryFile("r") as output:
        goal = "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath"
        command = [REPOSITORY / "mvnw", "-B", "-q", "-f", DIRECTORY / name, goal]
        subprocess.run([*command, f"-Dmdep.outputFile={output.name}"], check=True)
        return output.read().split(":")


def run_tablelog(*arguments):
    command = [REPOSITORY / "tablelog", "--json", *map(str, arguments)]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)


@contextlib.contextmanager
def start_cluster(directory, server_count):
    """Runs three storage nodes with S3's latency, and points this process's environment at them."""
    os.environ.update(AWS_EC2_METADATA_DISABLED="true", SPARK_LOCAL_IP="127.0.0.1")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("Terminated"))
    options = ["--storage-nodes", 3, "--table-servers", server_count, "--profile", "s3-standard"]
    try:
        cluster = run_tablelog("cluster", "up", "--directory", directory, *options)
        os.environ.update(cluster["environment"])
        yield cluster
    finally:
        run_tablelog("cluster", "down", "--directory", directory)
