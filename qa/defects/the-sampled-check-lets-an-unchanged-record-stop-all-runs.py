#!/usr/bin/env python3
"""One record needs 400 MB to map, and is published by a build with a larger heap than later runs have. Those runs
have `--on-poison quarantine`, and never change that record. Once the sampled check reaches it, each of them fails,
and nothing is quarantined. The control sends the record to such a run instead, which quarantines it and goes on."""
import os

from common import attempt, broken, build, df, rows, verdict, write

build(
    "Images",
    """
  public record Image(long id, int megabytes) {}
  public record Pixels(long id, long bytes) {}

  static Pixels decode(Image image) {
    List<byte[]> tiles = new ArrayList<>();
    for (int i = 0; i < 16 * image.megabytes(); i++) tiles.add(new byte[1 << 16]);
    return new Pixels(image.id(), tiles.stream().mapToLong(tile -> tile.length).sum());
  }

  public void define(Pipeline p) {
    p.output("pixels", p.input(Input.of("images", Image.class, "id")).map(Pixels.class, Images::decode), "id");
  }""",
)
SMALL = [{"id": i, "megabytes": 1} for i in range(1, 100)]
LARGE = [{"id": 0, "megabytes": 400}]


def run(store, name, records, heap):
    os.environ["DELTAFORGE_JAVA_OPTS"] = f"-Xmx{heap} -XX:ActiveProcessorCount=2"
    df("submit", store, write(f"{name}.jsonl", records))
    return attempt("run", store, "--on-poison", "quarantine")


def failures(store, first, later):
    df("init", store, "--pipeline", "Images", "--jar", "job.jar", "--partitions", "1")
    if (done := run(store, "first", first, "1g")).returncode:
        broken(done.stderr)
    runs = [run(store, f"later-{i}", later + [{"id": 100 + i, "megabytes": 1}], "256m") for i in range(3)]
    return [done.stderr.strip().splitlines()[-1] for done in runs if done.returncode]


if (control := failures("control", SMALL, LARGE)) or len(rows("control", "pixels")) != 102:
    broken("the control gave", control)
got = failures("trial", LARGE + SMALL, [])
verdict(got, f"{len(got)} of 3 runs of one small, sound record failed: {got[-1:]}")
