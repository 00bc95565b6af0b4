#!/usr/bin/env python3
"""A job deletes a scratch file of its `define` through a SecureDirectoryStream, and then writes it again. The guard
does not see that delete, and blames the machine in every run. The control uses Files.delete."""
from common import attempt, broken, df, verdict, write
from fix12_lib import init

JOB = """record Item(long id, String text) {}
  static java.nio.file.Path file;

  static synchronized Item renew(Item item) {
    try (var folder = java.nio.file.Files.newDirectoryStream(file.getParent())) {
      if (item.text().equals("plain")) java.nio.file.Files.delete(file);
      else ((java.nio.file.SecureDirectoryStream<java.nio.file.Path>) folder).deleteFile(file.getFileName());
      java.nio.file.Files.writeString(file, item.text());
      return item;
    } catch (java.io.IOException e) {
      throw new java.io.UncheckedIOException(e);
    }
  }

  public void define(Pipeline p) {
    try {
      file = java.nio.file.Files.writeString(p.scratch().resolve("work"), "");
    } catch (java.io.IOException e) {
      throw new java.io.UncheckedIOException(e);
    }
    p.output("items", p.input(Input.of("items", Item.class, "id")).map(Item.class, Items::renew), "id");
  }"""


def last_run(how):
    init(how, JOB)
    df("submit", how, write("a.jsonl", [{"id": 1, "text": how}]))
    return [attempt("run", how) for _ in range(2)][-1]


if (control := last_run("plain")).returncode:
    broken(control.stderr)
done = last_run("secure")
verdict(done.returncode, f"the second run exits with {done.returncode} {done.stderr[-350:]}")
