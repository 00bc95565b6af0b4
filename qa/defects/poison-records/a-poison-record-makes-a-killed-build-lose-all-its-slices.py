#!/usr/bin/env python3
"""A sliced build under `--on-poison quarantine` is killed when it has mapped nine tenths of the input, and run again.
If the input has poison records, the next run can use none of the slices that were mapped. It even maps the input
several times over, since each poison record that it meets undoes all slices so far. The control has no poison."""
import os
import subprocess

from common import SCRIPT, broken, build, df, rows, verdict, write

build(
    "Sums",
    """
  record Line(long id, String text) {}
  record Total(long lines, long sum) {}

  public void define(Pipeline p) {
    p.output("total", p.input(Input.of("lines", Line.class, "id")).map(Long.class, line -> {
      if (line.id() % 100 == 0) {
        System.err.println("mapped " + line.id());
        java.util.concurrent.locks.LockSupport.parkNanos(1_000_000);
      }
      return Long.parseLong(line.text());
    }).groupAll().totals("total", Total.class, n -> n));
  }""",
)
LINES, FILES = 200_000, 10
SAMPLES = LINES // 100
OPTIONS = dict(
    os.environ, DELTAFORGE_JAVA_OPTS="-Xmx1g -XX:ActiveProcessorCount=2 -Ddeltaforge.run-bytes-per-core=150000"
)


def run(store, kill_at=2):
    """Returns how many times over it mapped the input. It is killed once it has mapped this share of the records."""
    process = subprocess.Popen(
        [SCRIPT, "run", store, "--on-poison", "quarantine"],
        env=OPTIONS,
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    mapped, distinct, other = 0, set(), []
    for line in process.stdout:
        if "mapped " in line and line.split()[-1].isdigit():
            mapped += 1
            distinct.add(line.split()[-1])
        elif not line.startswith("Running"):
            other.append(line)
        if len(distinct) >= kill_at * SAMPLES:
            process.kill()
            break
    if process.wait() != (0 if kill_at > 1 else -9):
        broken("the run ended with", process.returncode, *other)
    return mapped / SAMPLES


def cost_of_a_kill(store, poison):
    for part in range(FILES):
        write(
            f"{store}-lines/{part}.jsonl",
            ({"id": i, "text": "x" if i in poison else "1"} for i in range(part, LINES, FILES)),
        )
    df("init", store, "--pipeline", "Sums", "--jar", "job.jar")
    df("submit", store, f"{store}-lines")
    before, after = run(store, kill_at=0.9), run(store)
    if rows(store, "total") != [{"lines": LINES - len(poison), "sum": LINES - len(poison)}]:
        verdict(True, f"the table is {rows(store, 'total')}")
    print(
        f"{len(poison)} poison records: the input was mapped {before:.2f} times before the kill, and {after:.2f} times"
        " after it"
    )
    return after


if (control := cost_of_a_kill("sound", set())) > 0.3:
    broken("without poison the next run mapped", control)
one, twenty = cost_of_a_kill("one", {1}), cost_of_a_kill("twenty", set(range(1, LINES, LINES // 20)))
verdict(
    max(one, twenty) > 0.6,
    (
        f"after a kill at 90%, the next run mapped {control:.0%} of a sound input, "
        f"{one:.0%} of one with a poison record, and {twenty:.0%} of one with twenty"
    ),
)
