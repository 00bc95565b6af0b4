#!/usr/bin/env python3
"""A job logs to System.out, as println and the default consoles of Logback and Log4j do. On a STORE those lines come out in the results of `changes`,
`quarantined KEY` and every `--json`, with exit 0. The control is the same job, logging to System.err."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
write("a.jsonl", [{"id": i} for i in range(3)])


def polluted(stream):
    log = f'System.{stream}.println("{{\\"level\\":\\"INFO\\"}}");'
    jar = build("J", f'record R(long id) {{}} public void define(Pipeline p) {{ {log} p.output("t", p.input(Input.of("in", R.class, "id")).map(R.class, r -> {{ {log} return r; }}), "id"); }}', stream + ".jar")
    df("init", stream, "--pipeline", "J", "--jar", jar, "--partitions", "2")
    commands = [("submit", "a.jsonl", "--json"), ("run", "--json"), ("changes", "t"), ("status", "--json"), ("quarantine", "1", "--json"), ("run", "--json"), ("quarantined", "1")]
    return [" ".join(command) for command in commands if "INFO" in df(command[0], stream, *command[1:])]


if polluted("err"):
    broken("the control failed")
found = polluted("out")
verdict(found, f"the job's log lines are in the standard output of {found}")
