"""A plain map that follows `saved` and throws on one record stops all runs, even with `--on-poison quarantine`.

Promise: a map that throws names the record, and with `--on-poison quarantine` no one record can stop the maps.
The manual excepts only failures "after `groupBy`", and this job has none.

Trigger: plain use, on the recommended path. Every step of a job that builds on `ParsedPages` or `ParsedFetches`
follows `saved`. To add `saved` to a job, which is advised for cheaper deployments, silently ends its protection.
The failure shows only the saved row's first field, here a host with all the pages, and says that the step "groups
or joins" by it. So the operator cannot tell which record to quarantine either.

Cause: SavedRows.run passes decoded rows on in a later stage, where no Mapper knows their record. Only
Mapper.runMaps makes a FailedRecord. The maps after `saved` could run in the mapper, beside the write, except in a
backfill.
"""

from common import SMALL, attempt, broken, build, df, use_java, verdict, write

use_java(f"-Xmx500m {SMALL}")
build(
    "Ratios",
    """
  public record Page(String url, long words) {}
  public record Parsed(String host, String url, long words) {}
  public record Ratio(String url, long ratio) {}
  public void define(Pipeline p) {
    Rows<Parsed> parsed = p.input(Input.of("pages", Page.class, "url"))
        .map(Parsed.class, it -> new Parsed(it.url().split("/")[0], it.url(), it.words()));
    parsed = p.parameters().flag("saved", false) ? parsed.saved("parsed"):parsed;
    p.output("ratios", parsed.map(Ratio.class, it -> new Ratio(it.url(), 1000 / it.words())), "url");
  }""",
)


def run_with_an_empty_page(store, is_saved):
    df("init", store, "--pipeline", "Ratios", "--jar", "job.jar", "--param", f"saved={is_saved}", "--partitions", "2")
    df("submit", store, write("1.jsonl", [dict(url=f"a.test/{n}", words=n) for n in range(1, 50)]))
    df("run", store)
    df("submit", store, write("2.jsonl", [dict(url="a.test/empty", words=0), dict(url="a.test/new", words=5)]))
    done = attempt("run", store, "--on-poison", "quarantine")
    return done.returncode, done.stderr[done.stderr.find("deltaforge:"):].strip(), df("quarantined", store)


code, said, listed = run_with_an_empty_page("control", "false")
if code or "a.test/empty" not in listed:
    broken(said, listed)
code, said, listed = run_with_an_empty_page("case", "true")
verdict(code or "a.test/empty" not in listed, f"run exits with {code}. {said}")
