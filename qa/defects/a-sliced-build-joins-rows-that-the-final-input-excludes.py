#!/usr/bin/env python3
"""A job pairs up the people who share an address, but for the placeholders that a second, tiny input lists. A sliced
build deals that list out over its slices like any other input. So an early slice pairs up all who share a
placeholder, and fills the disk, although the final input gives 1,000 pairs. The controls are the same build without
slices, and the same slices with placeholders that nobody has."""
import os
import subprocess
import time

from common import SCRIPT, WORK, broken, build, df, rows, verdict, write

build(
    "Twins",
    """
  record Person(long id, String email) {}
  record Placeholder(String email) {}
  record Twin(long id, long other) {}

  public void define(Pipeline p) {
    var people = p.input(Input.of("people", Person.class, "id")).groupBy(String.class, Person::email);
    var placeholders = p.input(Input.of("placeholders", Placeholder.class, "email")).groupBy(String.class, Placeholder::email);
    var real = people.antiJoin("real", placeholders).groupBy(String.class, Person::email);
    p.output("twins", real.join("pairs", real, Twin.class, (a, b) -> new Twin(a.id(), b.id())).filter(t -> t.id() < t.other()), "id");
  }""",  # noqa: E501
)
PEOPLE, PAIRS, FILES = 400_000, 1000, 8
PLACEHOLDERS = [f"{name}@example.com" for name in ("none", "unknown", "noreply", "test")]
write("placeholders.jsonl", ({"email": each} for each in PLACEHOLDERS))


def email(i, placeholders):
    return (
        f"twin{i // 2}@example.com"
        if i < 2 * PAIRS
        else PLACEHOLDERS[i // 2 % 4] if placeholders and i % 2 else f"p{i}@example.com"
    )


def build_store(name, sliced, placeholders):
    """Returns what went wrong, if anything. The store and its scratch files have a disk of 300 MB."""
    for part in range(FILES):
        write(f"people/{part}.jsonl", ({"id": i, "email": email(i, placeholders)} for i in range(part, PEOPLE, FILES)))
    os.mkdir(name)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "none", name]).returncode:
        broken("cannot mount")
    store = f"{name}/store"
    df("init", store, "--pipeline", "Twins", "--jar", "job.jar")
    df("submit", store, "--into", "placeholders=placeholders.jsonl", "--into", "people=people")
    options = (
        f"-Xmx1g -XX:ActiveProcessorCount=2 -Djava.io.tmpdir={WORK}/{name}"
        + sliced * " -Ddeltaforge.run-bytes-per-core=3000000"
    )
    began = time.time()
    try:
        done = subprocess.run(
            [SCRIPT, "run", store],
            env=dict(os.environ, DELTAFORGE_JAVA_OPTS=options),
            capture_output=True,
            text=True,
            timeout=110,
        )
    except subprocess.TimeoutExpired:
        return "has not ended after 110 s"
    print(f"{name}: exit {done.returncode} after {time.time() - began:.0f} s: {done.stdout.strip()}")
    if done.returncode:
        return "failed: " + done.stderr.strip().splitlines()[-1]
    pairs = len(rows(store, "twins"))
    subprocess.run(["umount", name])
    return pairs != PAIRS and f"gave {pairs} pairs"


for control in (("unsliced", False, True), ("no-placeholders", True, False)):
    if problem := build_store(*control):
        broken("the control", control[0], problem)
problem = build_store("sliced", True, True)
verdict(problem, f"the sliced build {problem or 'gave the same 1,000 pairs'}")
