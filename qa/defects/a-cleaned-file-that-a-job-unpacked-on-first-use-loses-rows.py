#!/usr/bin/env python3
"""A library unpacks a model to a temporary file on first use, and a cleaner such as systemd-tmpfiles removes it later.
The guard expects only what `define` left, so sound records count as failures of `tryMap`, and their rows are lost.
The control leaves the file alone."""
import glob
import os

from common import attempt, broken, df, rows, verdict, write
from fix12_lib import TEMPORARY, init, serve

JOB = """record Item(long id, String text) {}
  static java.nio.file.Path model;

  static synchronized Item label(Item item) {
    if (!item.text().equals("%PDF")) return item;
    try {
      if (model == null) model = java.nio.file.Files.writeString(java.nio.file.Files.createTempFile("m", ".bin"), "x");
      return new Item(item.id(), java.nio.file.Files.readString(model));
    } catch (java.io.IOException e) {
      throw new java.io.UncheckedIOException(e);
    }
  }

  public void define(Pipeline p) {
    p.output("items", p.input(Input.of("items", Item.class, "id")).tryMap(Item.class, Items::label).results(), "id");
  }"""


def published(store, cleans):
    init(store, JOB)
    before = set(glob.glob(f"{TEMPORARY}/deltaforge-scratch-*/*.bin"))
    url = serve(store)
    df("submit", url, write("a.jsonl", [{"id": i, "text": "%PDF" if i == 50 else "<html>"} for i in range(1000)]))
    df("run", url)
    for file in set(glob.glob(f"{TEMPORARY}/deltaforge-scratch-*/*.bin")) - before or broken("nothing was unpacked"):
        if cleans:
            os.remove(file)
    df("submit", url, write("b.jsonl", [{"id": i, "text": "%PDF"} for i in range(1000, 1020)]))
    code = attempt("run", url).returncode and attempt("run", url).returncode
    return code, len(rows(url, "items"))


if (control := published("control", False)) != (0, 1020):
    broken("the control gave", control)
code, count = published("store", True)
verdict(count != 1020, f"the run exits with {code}, and the table has {count} of 1020 rows")
