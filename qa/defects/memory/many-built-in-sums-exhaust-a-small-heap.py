#!/usr/bin/env python3
"""Each built-in sum has a hash table of up to 0.8 MB in every sending task, which the task's budget does not count.
So an aggregate of 120 sums fails on 20,000 small records in a heap of 192 MB, where 0.2.0 ran it. The control has
the same sums as reducers of the job's own, which get no hash table."""
from common import broken, build, verdict
from slices_lib import publish

SUMS, PAGES = 120, 10_000
build(
    "Wide",
    f"""
  record View(long id, String url, long value) {{}}
  record Page(String url, {", ".join(f"long s{i}" for i in range(SUMS))}) {{}}

  @SuppressWarnings("unchecked")
  public void define(Pipeline p) {{
    boolean builtIn = p.parameters().flag("builtin", false);
    Reducer<View, ?>[] sums = new Reducer[{SUMS}];
    Arrays.setAll(sums, i -> builtIn ? Reducers.<View>sum(v -> v.value() * i)
        : Reducers.<View, Long>invertible(Long.class, v -> v.value() * i, 0L, Long::sum, n -> -n));
    p.output("pages", p.input(Input.of("views", View.class, "id")).groupBy(String.class, View::url).aggregate("pages", Page.class, sums), "url");
  }}""",  # noqa: E501
)


def problem_with(built_in):
    views = ({"id": i, "url": f"https://example.com/{'p' * 80}/{i % PAGES}", "value": 1} for i in range(2 * PAGES))
    got = publish(built_in, "Wide", views, ["pages"], f"--param=builtin={built_in}", java="-Xmx192m")
    return got if isinstance(got, str) else [row["s7"] for row in got["pages"]] != [14] * PAGES and "wrong rows"


if problem := problem_with("false"):
    broken("the control gave", problem)
problem = problem_with("true")
verdict(problem, f"{SUMS} built-in sums: {(problem or 'the right rows')[:400]}")
