#!/usr/bin/env python3
"""Shows where the time of some loads went, from what `machine` left on all machines.

The servers must log their attempts, as README.md says. Of several loads it gives the medians, and the sums of counts.
"""

import argparse
from array import array
from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from itertools import accumulate
from pathlib import Path
from statistics import mean, median

from attempts import PARTS, Stage
from tables import Record, lines, percentile, print_heads, print_row, text_of

MARKS = (0.5, 0.9, 1.0)
USES = ("workers", "compiler", "collector", "datanode", "tunnel", "other", "steal", "iowait", "idle")
THREAD_USES = (*PARTS, "lost attempts", "no task")


class Counters:
    """What counters.py printed on one machine."""

    def __init__(self, file: Path) -> None:
        heads, *rows = (line.split(",") for line in text_of(file).split("\n")[:-1])
        self.sums = {head: array("q", accumulate(map(int, column))) for head, column in zip(heads, zip(*rows))}

    def at(self, moment: float) -> dict[str, float]:
        times = self.sums["time"]
        after = min(len(times) - 1, max(1, bisect(times, 100 * moment)))
        share = min(1, max(0, (100 * moment - times[after - 1]) / max(1, times[after] - times[after - 1])))
        return {head: sums[after - 1] + share * (sums[after] - sums[after - 1]) for head, sums in self.sums.items()}


def used(machines: list[Counters], start: float, end: float) -> dict[str, float]:
    """Returns the machines' core-seconds for each of USES, and their bytes."""
    grown: dict[str, float] = defaultdict(float)
    for machine in machines:
        before = machine.at(start)
        for head, value in machine.at(end).items():
            grown[head] += (value - before[head]) * (1024 if head in ("sent", "disk_read", "disk_written") else 0.01)
    grown["busy"] = grown["user"] + grown["kernel"]
    grown["other"] = max(0, grown["busy"] - grown["workers"] - grown["datanode"] - grown["tunnel"])
    # A new process's threads are found a few seconds late, with all that they have used so far.
    grown["workers"] = max(0, grown["workers"] - grown["compiler"] - grown["collector"])
    return grown


@dataclass
class Phase:
    """`marks` are the seconds from its start until half of its machines had finished, 90%, and all."""
    name: str
    began: float
    marks: list[float]
    stage: Stage | None = None


@dataclass
class Trial:
    workers: list[Counters] = field(default_factory=list)
    leaders: list[Counters] = field(default_factory=list)
    others: list[Counters] = field(default_factory=list)
    stages: list[Stage] = field(default_factory=list)
    reads: list[Record] = field(default_factory=list)
    loads: dict[str, list[Record]] = field(default_factory=lambda: defaultdict(list))

    def add(self, folder: Path) -> None:
        stages = [Stage(line) for file in folder.glob("attempts.log*") for line in lines(file)]
        # Compaction and the checks of files do not say what their work consists of.
        self.stages += [stage for stage in stages if any(it.parts["cpu"] for it in stage.winners)]
        for file in folder.glob("counters.csv*"):
            if any(folder.glob("sequence-sizes*")):
                self.workers.append(Counters(file))
            else:
                self.others.append(Counters(file))
                self.leaders += self.others[-1:] if stages else []
        self.reads += [second for file in folder.glob("read*.jsonl*") for second in lines(file)]
        for record in (record for file in folder.glob("sequence*.jsonl*") for record in lines(file)):
            self.loads[record["load"]].append({**record, "machine": folder.name})

    def span(self, load: str) -> tuple[float, float]:
        """A batch from the inbox counts from when it is submitted."""
        ended = [it for it in self.loads[load] if "seen" in it or "verified" in it]
        return min(it["begun"] for it in ended), max(it.get("seen") or it["verified"] for it in ended)

    def stages_of(self, load: str) -> list[Stage]:
        start, end = self.span(load)
        # During a build the resident workers only warm up.
        return sorted((it for it in self.stages if start <= it.began < end
                       and (it.runner == "spark" or not load.endswith("build"))), key=lambda it: it.began)

    def phases(self, load: str) -> list[Phase]:
        def phase(name: str, began: float, event: str) -> list[Phase]:
            ends = {machine: end for end, machine in sorted((it[event], it["machine"]) for it in batches)}
            return [Phase(name, began, [percentile(ends.values(), mark) - began for mark in MARKS])] if ends else []

        batches, stages = [it for it in self.loads[load] if "seen" in it], self.stages_of(load)
        runs = [Phase(f"{it.name[:34]}{' (Spark)' * (it.runner == 'spark')}", it.began, [*map(it.finished, MARKS)], it)
                for it in stages]
        start, end = self.span(load)
        # Late uploads may get a run of their own, so this is the commit that most have waited for.
        most_seen = percentile((it["seen"] for it in batches), 0.5) if batches else end
        last_end = max((it.ended for it in stages if it.ended < most_seen), default=start)
        return phase("uploads", start, "acknowledged") + runs + phase("commit and notice", last_end, "seen")


def most_stolen(machines: list[Counters], phase: Phase) -> float:
    """Of the machine that lost most time to its host, returns which share that was of the time it wanted to run."""
    uses = [used([it], phase.began, phase.began + phase.marks[0]) for it in machines]
    steal, busy = max((it["steal"], it["busy"]) for it in uses)
    return steal / max(1e-9, steal + busy)


def percents(shares: list[Mapping[str, float]], heads: Iterable[str]) -> list[str]:
    return [f"{100 * mean(it.get(head, 0) for it in shares):.0f}" for head in heads]


def commonest(counts: Counter[str]) -> str:
    return ", ".join(f"{cause} {count}" for cause, count in counts.most_common(4))


def print_times(trial: Trial, rows: dict[str, list[tuple[float, Phase]]]) -> None:
    print_heads("phase", "starts at, s", "50%", "90%", "last", "leader's cores", "most steal outside the workers, %",
                "tasks", "further attempts", "why the last", "why the last tenth")
    for name, same in rows.items():
        phases = [phase for _, phase in same]
        stages = [it.stage for it in phases if it.stage]
        cores = mean(used(trial.leaders, it.began, it.began + it.marks[2])["busy"] / it.marks[2] for it in phases)
        cells = [f"{median(len(it.winners) for it in stages):.0f}",
                 f"{median(len(it.attempts) - len(it.winners) for it in stages):.0f}",
                 commonest(Counter(it.cause(it.winners[-1]) for it in stages)),
                 commonest(sum((it.tail() for it in stages), Counter()))] if stages else [""] * 4
        print_row(name, f"{median(phase.began - start for start, phase in same):.2f}",
                  *(f"{median(marks):.2f}" for marks in zip(*(it.marks for it in phases))), f"{cores:.1f}",
                  f"{100 * median(most_stolen(trial.others, it) for it in phases):.0f}", *cells)


def print_shares(trial: Trial, rows: dict[str, list[tuple[float, Phase]]]) -> None:
    print_heads("% of all workers' cores, up to the 90%", *USES, "MB/s sent", "to disk", "from disk", "disk busy, %")
    for name, same in rows.items():
        uses = [used(trial.workers, it.began, it.began + it.marks[1]) for _, it in same]
        shares: list[Mapping[str, float]] = [
            {head: it[head] / max(1e-9, sum(it[use] for use in USES)) for head in USES} for it in uses]
        rates = [mean(it[head] / max(1e-9, it["time"]) for it in uses) * scale for head, scale in
                 (("sent", 1e-6), ("disk_written", 1e-6), ("disk_read", 1e-6), ("disk_busy", 100))]
        print_row(name, *percents(shares, USES), *(f"{rate:.1f}" for rate in rates))
    print_heads("% of the task threads' time, up to the 90%", *THREAD_USES, "tasks' core-s", "inbox, GB", "read, GB")
    for name, same in rows.items():
        if stages := [it.stage for _, it in same if it.stage]:
            sums = [[sum(values) for values in zip(*((it.parts["cpu"], it.inbox_bytes / 1e9, it.read_bytes / 1e9)
                                                     for it in stage.winners))] for stage in stages]
            print_row(name, *percents([it.shares() for it in stages], THREAD_USES),
                      *(f"{median(column):.2f}" for column in zip(*sums)))


def print_totals(trial: Trial, loads: list[str]) -> None:
    print_heads("load", "s", "tasks' core-s", *(f"{use}, core-s" for use in USES), "GB of input", "packed", "sent",
                "to disk", "from disk")
    for load in loads:
        start, end = trial.span(load)
        use = used(trial.workers, start, end)
        sizes = [sum(it.get(size, 0) for it in trial.loads[load]) for size in ("bytes", "packed")]
        print_row(load, f"{end - start:.2f}",
                  f"{sum(it.parts['cpu'] for stage in trial.stages_of(load) for it in stage.winners):.0f}",
                  *(f"{use[head]:.0f}" for head in USES),
                  *(f"{size / 1e9:.1f}" for size in (*sizes, use["sent"], use["disk_written"], use["disk_read"])))


def print_requests(trial: Trial, loads: list[str]) -> None:
    spans = [trial.span(load) for load in loads]
    batches = [it for load in loads for it in trial.loads[load] if "seen" in it]
    waits = {"an upload, until it is acknowledged": [1000 * (it["acknowledged"] - it["begun"]) for it in batches],
             "until it is seen": [1000 * (it["seen"] - it["begun"]) for it in batches],
             "a read": [float(wait) for it in trial.reads if any(a < it["time"] - 0.5 <= b for a, b in spans)
                        for wait, count in it["waits_ms"].items() for _ in range(count)]}
    print_heads("request", "a second", "median, ms", "p99", "slowest")
    for name, each in waits.items():
        if each:
            print_row(name, f"{len(each) / sum(end - start for start, end in spans):.0f}",
                      *(f"{percentile(each, share):.1f}" for share in (0.5, 0.99, 1)))


def print_loads(trial: Trial, loads: list[str]) -> None:
    print(f"\n## {loads[0]}" + f" to {loads[-1]}" * (len(loads) > 1))
    rows: dict[str, list[tuple[float, Phase]]] = defaultdict(list)
    for load in loads:
        seen: Counter[str] = Counter()
        for phase in trial.phases(load):
            seen[phase.name] += 1
            rows[phase.name + f" #{seen[phase.name]}" * (seen[phase.name] > 1)].append((trial.span(load)[0], phase))
    rows = {name: same for name, same in rows.items() if 2 * len(same) >= len(loads)}
    print_totals(trial, loads)
    print_times(trial, rows)
    print_shares(trial, rows)
    print_requests(trial, loads)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="has a folder of results for each machine")
    parser.add_argument("loads", nargs="+", help="a load's number, a range such as 7-16, or verify")
    args = parser.parse_args()
    trial = Trial()
    for folder in sorted(args.folder.iterdir()):
        trial.add(folder)
    for word in args.loads:
        first, _, last = word.partition("-")
        print_loads(trial, [word] if word == "verify" else sorted(
            name for name in trial.loads if name[:3].isdigit() and int(first) <= int(name[:3]) <= int(last or first)))


if __name__ == "__main__":
    main()
