#!/usr/bin/env python3
"""Plots the first round in the daily.csv that `benchmarks/run daily` wrote. Needs matplotlib.

Usage: plot.py PICTURE CSV    The round must have the default days, and a rerun on DuckDB.
"""

import csv
import sys
from itertools import accumulate

from matplotlib import pyplot

TICKS_A_DAY = 48
OURS = {"color": "#1f77b4"}
RERUN = {"color": "#d95f02"}


def plot(rows, picture):
    rerun = next(row for row in rows if row["side"] == "duckdb")
    ticks = [row for row in rows if row["side"] == "new" and int(row["tick"]) > TICKS_A_DAY]
    hours = [tick / 2 for tick in range(len(ticks) + 1)]
    ours = list(accumulate((float(row["core_s"]) for row in ticks), initial=0))
    rerun_core_s = float(rerun["core_s"])

    pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "daily"})
    figure, (cpu, disk) = pyplot.subplots(1, 2, figsize=(9, 3.4), layout="constrained")
    cpu.plot(hours, ours, label="DeltaForge, a version every 30 minutes", **OURS)
    nightly = [hour // 24 * rerun_core_s for hour in hours]
    cpu.step(hours, nightly, where="post", label="a rerun every night", **RERUN)
    cpu.set(ylabel="core-seconds so far", ylim=(0, 1.1 * max(ours[-1], nightly[-1])))

    kept_gb = [int(row["kept_bytes"]) / 1e9 for row in ticks]
    disk.plot(hours[1:], kept_gb, label="DeltaForge, with the last 48 versions", **OURS)
    disk.axhline(int(rerun["kept_bytes"]) / 1e9, label="a rerun, with one version", **RERUN)
    disk.set(ylabel="GB on disk", ylim=(0, 1.3 * max(kept_gb)))

    for panel in (cpu, disk):
        panel.set(xlabel="hours", xticks=range(0, int(hours[-1]) + 1, 12))
        panel.spines[["top", "right"]].set_visible(False)
    cpu.legend(frameon=False, loc="upper left")
    disk.legend(frameon=False, loc="lower right")
    figure.savefig(picture, metadata={"Date": None})


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    with open(sys.argv[2], newline="") as lines:
        plot([row for row in csv.DictReader(lines) if row["round"] == "1"], sys.argv[1])
