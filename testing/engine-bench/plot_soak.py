"""Draws docs/soak.png from docs/results/soak.csv. Needs matplotlib."""

import csv
from pathlib import Path

import matplotlib.pyplot as plt

DOCS_DIRECTORY = Path(__file__).resolve().parents[2] / "docs"
TITLES = {
    "file_count": "Data files",
    "deleted_row_count": "Deleted rows",
    "store_mib": "The store's disk (MiB)",
    "server_resident_mib": "A server's resident memory (MiB)",
}

with open(DOCS_DIRECTORY / "results/soak.csv", newline="") as samples_file:
    samples = list(csv.DictReader(samples_file))
figure, all_axes = plt.subplots(1, len(TITLES), figsize=(13, 3), layout="constrained")
for axes, (column, title) in zip(all_axes, TITLES.items()):
    axes.plot([float(row["minute"]) for row in samples], [int(row[column]) for row in samples])
    axes.set(title=title, xlabel="minutes", ylim=(0, None))
figure.savefig(DOCS_DIRECTORY / "soak.png", dpi=80)
