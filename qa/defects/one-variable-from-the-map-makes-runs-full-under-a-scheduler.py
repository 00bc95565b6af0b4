#!/usr/bin/env python3
"""A step reads one variable by its full name, with System.getenv().getOrDefault("RATE", "1"). The job also has the country code "CI" and an enum constant BUILD.
A scheduler sets CI_JOB_ID or BUILD_NUMBER anew for each run, and every run is a full one. In the control the step calls System.getenv("RATE")."""
from common import *
os.environ.update(DELTAFORGE_JAVA_OPTS="-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1", RATE="3")


def reason(name, rate, variable):
    job = build(name, """record Doc(long id, String text) {} enum Phase { BUILD, SHIP }
      public void define(Pipeline p) {
        p.output("out", p.input(Input.of("in", Doc.class, "id")).filter(d -> !d.text().equals("CI")).map(Doc.class, d -> new Doc(d.id(), %s + Phase.SHIP)), "id"); }""" % rate, name + ".jar")
    df("init", name + "-store", "--pipeline", name, "--jar", job, "--partitions", "2")
    for n in range(3):
        df("submit", name + "-store", write("a.jsonl", [dict(id=n, text="FR")]))
        said = df("run", name + "-store", "--mode", "incremental", "--json", env={**os.environ, variable: str(n)})
    return "" if "incremental run was asked" in said else said.split('"reason":"')[1].split('","')[0]


if text := reason("Control", 'System.getenv("RATE")', "BUILD_NUMBER"):
    broken(text)
found = [reason(name, 'System.getenv().getOrDefault("RATE", "1")', variable) for name, variable in (("Jenkins", "BUILD_NUMBER"), ("GitLab", "CI_JOB_ID"))]
verdict(any(found), f"the third runs are full ones: {found}" if any(found) else "the runs are incremental")
