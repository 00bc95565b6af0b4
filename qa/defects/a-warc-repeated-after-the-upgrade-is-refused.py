#!/usr/bin/env python3
"""A batch is accepted, its answer is lost as the servers stop for an upgrade, and the producer repeats it under its id. The new release reads the same bytes otherwise,
so the repeat is refused though the batch is in the log. $OLD is the command of an earlier release that reads WARC, such as c24ba823.
The control is the same with a page that declares its encoding."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2"
OLD = os.environ.get("OLD_C24BA823") or broken("set OLD_C24BA823 to the command of that commit")
TEXT = "<p>Съешь же ещё этих мягких французских булок, да выпей чаю. Это обычная страница на русском языке.</p>" * 5


def warc(name, http, body):
    block = b"HTTP/1.1 200 OK\r\n%s\r\n\r\n%s" % (http, body)
    open(name, "wb").write(b"WARC/1.1\r\nWARC-Type: response\r\nWARC-Target-URI: http://a.example.com/\r\nContent-Length: %d\r\n\r\n%s\r\n\r\n" % (len(block), block))
    return name


FILES = {"control": warc("control.warc", b"Content-Type: text/html; charset=windows-1251", TEXT.encode("cp1251")),
         "undeclared": warc("undeclared.warc", b"Content-Type: text/html", TEXT.encode("cp1251")),
         "hive": write("out/deleted=False/part-0.json", [dict(url="http://b.example.com/", html="text")])}
for command in [["init", "store", "--pipeline", "webindex", "--partitions", "2"]] + [["submit", "store", file, "--id", id] for id, file in FILES.items()]:
    if subprocess.run([OLD, *command], capture_output=True).returncode:
        broken("the earlier release failed at", command)
repeats = {id: attempt("submit", "store", file, "--id", id, "--json") for id, file in FILES.items()}
if repeats["control"].returncode or not json.loads(repeats["control"].stdout)["duplicate"]:
    broken("the control", repeats["control"])
refused = {id: done.stdout + done.stderr for id, done in repeats.items() if done.returncode}
verdict(bool(refused), f"repeats of accepted batches that were refused: {refused}")
