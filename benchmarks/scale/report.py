#!/usr/bin/env python3
"""Sums up the crawl.jsonl and meter.jsonl files of all machines as a table, with a line for each load."""

import argparse
import json
from bisect import bisect
from collections import Counter, defaultdict
from pathlib import Path


def lines(file):
    return [json.loads(line) for line in file.read_text().splitlines() if line.endswith("}")]


def percentile(values, share):
    return sorted(values)[min(len(values) - 1, int(len(values) * share))]


def spent(meters, start, end):
    """Returns the core-seconds of each role between two times, rounded outwards to the samples."""
    total = Counter()
    for samples in meters:
        times = [sample["time"] for sample in samples]
        total.update(samples[min(len(times) - 1, bisect(times, end))]["cpu"])
        total.subtract(samples[max(0, bisect(times, start) - 1)]["cpu"])
    return total


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="has a folder for each machine")
    parser.add_argument("--after", type=float, default=6, help="seconds of merging to count after each load")
    args = parser.parse_args()
    loads = defaultdict(list)
    for file in args.folder.glob("*/crawl.jsonl"):
        for batch in lines(file):
            loads[batch["load"]].append(batch)
    meters = [samples for samples in map(lines, args.folder.glob("*/meter.jsonl")) if samples]
    print("| load | batches | retries | versions | ack p99, s | fresh p50, s | fresh p99, s | core-s | of which |")
    print("| --- " * 9 + "|")
    for name, batches in sorted(loads.items()):
        assert len({batch["input_version"] for batch in batches}) == len(batches), "two batches in one place"
        acks = [batch["acknowledged"] - batch["begun"] for batch in batches]
        waits = [batch["seen"] - batch["begun"] for batch in batches]
        cpu = spent(meters, min(b["begun"] for b in batches), max(b["seen"] for b in batches) + args.after)
        versions = sorted({batch["version"] for batch in batches})
        print(f"| {name} | {len(batches)} | {sum(batch['retries'] for batch in batches)}"
              f" | {versions[0]}-{versions[-1]} | {percentile(acks, 0.99):.1f} | {percentile(waits, 0.5):.1f}"
              f" | {percentile(waits, 0.99):.1f} | {cpu.total():.0f}"
              f" | {', '.join(f'{role} {seconds:.0f}' for role, seconds in cpu.most_common(5))} |")
    peaks = Counter()
    for sample in (sample for samples in meters for sample in samples):
        peaks |= Counter(sample["memory"])
    print("\nPeak resident memory, MB:", ", ".join(f"{role} {size}" for role, size in peaks.most_common()))


if __name__ == "__main__":
    main()
