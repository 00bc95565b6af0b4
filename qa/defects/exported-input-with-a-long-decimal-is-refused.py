#!/usr/bin/env python3
"""`export --input` may write a decimal with more characters than it was accepted with, and `submit` takes only 1,000. So the export cannot be submitted.
The control has a few digits less."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
jar = build("Big", 'record Row(long id, java.math.BigDecimal d) {} public void define(Pipeline p) { p.output("t", p.input(Input.of("in", Row.class, "id")), "id"); }')


def round_trip(digits):
    for store in (f"a{digits}", f"b{digits}"):
        df("init", store, "--pipeline", "Big", "--jar", jar, "--partitions", "1")
    open("row.jsonl", "w").write('{"id":1,"d":%se5}\n' % ("1" * digits))
    if attempt("submit", f"a{digits}", "row.jsonl").returncode:
        return digits > 900, "the line itself was refused"
    df("run", f"a{digits}")
    df("export", f"a{digits}", "--input", "in", "--out", f"out{digits}")
    done = attempt("submit", f"b{digits}", f"out{digits}/in")
    return done.returncode == 0, done.stderr


if not round_trip(900)[0]:
    broken("the control failed")
fine, said = round_trip(998)
verdict(not fine, said)
