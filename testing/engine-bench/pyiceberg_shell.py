"""For each line "TABLE DAY" of stdin, prints the day's totals. The argument is the catalog URI."""

import json
import os
import sys

import pyarrow.compute
from pyiceberg.catalog.rest import RestCatalog

catalog = RestCatalog(
    "tablelog",
    **{
        "uri": sys.argv[1],
        "s3.endpoint": os.environ["AWS_ENDPOINT_URL"],
        "s3.region": os.environ["AWS_REGION"],
    },
)
for line in sys.stdin:
    table_name, day = line.split()
    table = catalog.load_table(("default", table_name))
    rows = table.scan(f"day = {day}", selected_fields=("revision", "seed")).to_arrow()
    sums = [pyarrow.compute.sum(rows[column]).as_py() for column in ("revision", "seed")]
    print(json.dumps({"rows": [[rows.num_rows, *sums]]}), flush=True)
