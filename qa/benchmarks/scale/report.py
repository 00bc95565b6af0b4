#!/usr/bin/env python3
"""Sums up what sequence.py, meter.py and read.py printed on all machines, as tables with a line for each load."""

import argparse
from bisect import bisect, bisect_left
from collections import Counter, defaultdict
from pathlib import Path

from tables import lines, percentile, print_heads, print_row


def within(samples, start, end):
    """Returns the samples between two times, and the nearest on either side."""
    times = [sample["time"] for sample in samples]
    return samples[max(0, bisect(times, start) - 1):bisect(times, end) + 1]


def cost(meters, start, end):
    """Returns the cells for all machines' use between two times."""
    roles, busy, free_mb = Counter(), 0, []
    for samples in (within(samples, start, end) for samples in meters):
        roles.update(samples[-1]["cpu"])
        roles.subtract(samples[0]["cpu"])
        busy += samples[-1]["busy"] - samples[0]["busy"]
        free_mb += [sample["free_mb"] for sample in samples]
    return [f"{roles.total():.0f}", ", ".join(f"{role} {seconds:.0f}" for role, seconds in roles.most_common(5)),
            f"{busy:.0f}", f"{min(free_mb) / 1024:.1f}"]


def runs_of(records, versions):
    """Returns the runs that published a load's batches."""
    inputs = [version["input_version"] for version in versions]
    places = {bisect_left(inputs, record["input_version"]) for record in records if "seen" in record}
    return [versions[place]["run"] for place in sorted(places) if place < len(versions)]


def describe(records, runs, meters, after):
    batches = [record for record in records if "seen" in record]
    assert len({batch["input_version"] for batch in batches}) == len(batches), "two batches in one place"
    # A batch from the inbox began when the first of its files did.
    first = min(record["begun"] for record in records if "begun" in record)
    starts = [first] if len(batches) == 1 else [batch["begun"] for batch in batches]
    acks = [batch["acknowledged"] - start for batch, start in zip(batches, starts)]
    waits = [batch["seen"] - start for batch, start in zip(batches, starts)]
    return [len(batches), " + ".join(f"{run['mode']} {run['wall_s']:.1f}" for run in runs),
            sum(run["changed_records"] for run in runs), f"{percentile(acks, 0.99):.1f}",
            f"{percentile(waits, 0.5):.1f}", f"{percentile(waits, 0.99):.1f}",
            *cost(meters, first, max(batch["seen"] for batch in batches) + after)]


def reading(seconds, start, end):
    """Returns the cells for the reads that ended in the seconds nearest to those between two times."""
    waits = [float(wait) for second in seconds if round(start) < second["time"] <= round(end)
             for wait in Counter(second["waits_ms"]).elements()] or [float("nan")]
    return [f"{len(waits) / max(1, round(end) - round(start)):.0f}", f"{percentile(waits, 0.99):.0f}"]


def print_reads(kind, loads, seconds):
    print_heads(kind, "reads a second during uploads", "p99, ms", "from then until published", "p99, ms",
                "longest silence, s")
    for name, records in loads.items():
        batches = [record for record in records if "seen" in record]
        begun = min(batch["begun"] for batch in batches)
        acknowledged, seen = (max(batch[event] for batch in batches) for event in ("acknowledged", "seen"))
        silences = [second["longest_silence_s"] for second in seconds if begun < second["time"] <= seen + 1]
        if silences:
            print_row(name, *reading(seconds, begun, acknowledged), *reading(seconds, acknowledged, seen),
                      max(silences))


def print_total(loads, meters, first, last, after):
    """Prints the cost of a series of loads that follow each other without a pause."""
    records = [record for name, some in loads.items() if first <= int(name.partition("-")[0]) <= last for record in some]
    batches = [record for record in records if "seen" in record]
    start, end = min(batch["begun"] for batch in batches), max(batch["seen"] for batch in batches)
    gigabytes = sum(record.get("bytes", 0) for record in records) / 1e9
    cells = cost(meters, start, end + after)
    waits = [batch["seen"] - batch["begun"] for batch in batches]
    print_heads("loads", "GB", "s", "fresh p99, s", "core-s a GB", "of which", "of whole machines")
    print_row(f"{first} to {last}", f"{gigabytes:.0f}", f"{end - start:.0f}", f"{percentile(waits, 0.99):.1f}",
              f"{float(cells[0]) / gigabytes:.1f}", cells[1], f"{float(cells[2]) / gigabytes:.1f}")


def print_stages(run):
    figures = ("wall_s", "cpu_s", "tasks", "median_task_s", "slowest_task_s")
    print_heads(f"stage of version {run['version']}", *figures)
    for stage in run["stages"]:
        print_row(stage["name"][:40], *(round(stage[figure], 2) for figure in figures))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path,
                        help="has a folder for each machine, with sequence*.jsonl, meter.jsonl and any read*.jsonl, packed or not")
    parser.add_argument("--after", type=float, default=8, help="seconds of compaction to count after each load")
    parser.add_argument("--span", nargs=2, type=float, action="append", default=[], metavar=("START", "END"),
                        help="also give the cost between two Unix times, such as those of the rerun")
    parser.add_argument("--stages", nargs="+", default=[], metavar="LOAD", help="also list the stages of such loads as 000-build")
    parser.add_argument("--total", nargs=2, type=int, action="append", default=[], metavar=("FIRST", "LAST"),
                        help="also give the cost of a GB over these loads")
    args = parser.parse_args()
    loads = defaultdict(list)
    for file in args.folder.glob("*/sequence*.jsonl*"):
        for record in lines(file):
            loads[record["load"]].append(record)
    meters = [samples for samples in map(lines, args.folder.glob("*/meter.jsonl*")) if samples]
    verifications = loads["verify"] + loads["full"]
    versions = sorted((record["published"] for record in loads["versions"]), key=lambda version: version["version"])
    runs = [run for name in args.stages for run in runs_of(loads[name], versions)]
    runs += [record["published"]["run"] for record in loads["full"] if "full" in args.stages]
    struck = [record for records in loads.values() for record in records if "struck" in record]
    loads = {name: records for name, records in sorted(loads.items()) if any("seen" in record for record in records)}
    print_heads("load", "batches", "runs, s", "changed", "ack p99, s", "fresh p50, s", "fresh p99, s",
                "core-s", "of which", "core-s of whole machines", "least free disk, GiB")
    for name, records in loads.items():
        print_row(name, *describe(records, runs_of(records, versions), meters, args.after))
    for record in verifications:
        start, end = record["begun"], record["verified"]
        print_row(record["load"], "equal" if record["result"]["ok"] else "DIFFERENT", f"{end - start:.1f}",
                  *[""] * 4, *cost(meters, start, end))
    for start, end in args.span:
        print_row(f"{end - start:.0f} s", *[""] * 7, *cost(meters, start, end))
    for first, last in args.total:
        print_total(loads, meters, first, last, args.after)
    for run in runs:
        print_stages(run)
    for kind in ("read", "read-latest"):
        print_reads(kind, loads, [second for file in args.folder.glob(f"*/{kind}.jsonl*") for second in lines(file)])
    print()
    for record in struck:
        print(f"The fault in {record['load']}: {record['fault']}.")
    peaks = Counter()
    for sample in (sample for samples in meters for sample in samples):
        peaks |= Counter(sample["memory"])
    print("\nPeak resident memory, MB:", ", ".join(f"{role} {size}" for role, size in peaks.most_common()))


if __name__ == "__main__":
    main()
