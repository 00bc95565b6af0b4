"""One server of a store on S3 makes runs and answers reads. Runs and reads each have their own handle on the one
cache folder, as do any two processes. When one trims the cache, it deletes copies that the other holds open, and the
other keeps up to 2,048 of them. So the cache outgrows its size, and fills the temporary folder that uploads and runs
need. The control has no reader."""
import glob
import os
import subprocess

from common import SMALL, WORK, broken, build, df, lines, use_java, verdict
from platforms_lib import start_minio
from servers_lib import Server, ask, docs

DISK_MIB, CACHE_MIB, ROUNDS = 80, 24, 45
use_java(f"-Xmx700m {SMALL} -Djava.io.tmpdir={WORK}")
start_minio()
JAR = build(
    "Docs",
    """
  public record Doc(String id, String body) {}
  public void define(Pipeline p) {
    p.output("bodies", p.input(Input.of("docs", Doc.class, "id")).map(Doc.class, d -> new Doc(d.id(), d.body() + "!")), "id");
  }""",  # noqa: E501
)


def deleted_but_open(process):
    def target(path):
        try:
            return os.readlink(path)
        except OSError:
            return ""

    return sum(target(path).endswith(".copy (deleted)") for path in glob.glob(f"/proc/{process.pid}/fd/*"))


def trial(name, port, reads):
    """Returns the most MiB that the temporary folder's disk held between runs, and the failures."""
    disk, most, failures = f"{WORK}/{name}", 0, []
    os.mkdir(disk)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m", "none", disk], check=True)
    df("init", f"s3://bucket/{name}", "--pipeline", "Docs", "--jar", JAR, "--partitions", "2")
    server = Server(
        f"s3://bucket/{name}",
        "--every",
        "off",
        "--keep",
        "2",
        port=port,
        DELTAFORGE_CACHE_MIB=str(CACHE_MIB),
        DELTAFORGE_JAVA_OPTS=f"-Xmx700m {SMALL} -Djava.io.tmpdir={disk}",
    ).started()
    for number in range(ROUNDS):
        answers = [
            ask(port, "PUT", f"/v1/inputs/docs/batches/b{number}", lines(docs("k", 300, 10_000))),
            ask(port, "POST", "/v1/runs"),
            ask(port, "POST", "/v1/cleanups"),
        ]
        if reads:
            answers.append(ask(port, "GET", "/v1/tables/bodies/rows?key=k7"))
        failures += [
            f"round {number}: {status} {str(body)[60:260]}" for status, body in answers if status not in (200, 201)
        ]
        most = max(most, DISK_MIB - os.statvfs(disk).f_bavail * os.statvfs(disk).f_frsize // 2**20)
    print(
        f"{name}: {most} MiB at most, {deleted_but_open(server.process)} deleted copies are open,",
        f"{len(failures)} failures",
        *failures[:1],
        *failures[-1:],
        sep="\n  ",
    )
    server.kill()
    return most, failures


most, failures = trial("control", 8081, False)
most < 2 * CACHE_MIB and not failures or broken("the control")
most, failures = trial("case", 8082, True)
verdict(
    most >= 2 * CACHE_MIB,
    f"a cache of {CACHE_MIB} MiB took {most} of its disk's {DISK_MIB} MiB, and {len(failures)} requests failed",
)
