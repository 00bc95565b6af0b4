"""A new job's build goes in slices, and fills the disk. The build gives up its files, so that the live job can go
on. But once the live job has published one version beside the build, that deletes nothing. The disk stays full, no
batch is accepted, so no run starts a clean-up. In the control the live job publishes nothing during the build."""
import os
import subprocess
import time

from common import SCRIPT, WORK, broken, build, df, verdict
from store_protocol_lib import SMALL_JVM, ask, docs, lines, serve, until

os.environ.update(DELTAFORGE_JAVA_OPTS=f"{SMALL_JVM} -Ddeltaforge.run-bytes-per-core=20000", XDG_STATE_HOME=WORK)
JAR = build(
    "Docs",
    """
  public record Doc(String id, String body) {}
  public record Row(String id, String text) {}
  static String noise(Doc d, int size) {
    if (size > 0) java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
    byte[] bytes = new byte[size];
    new Random(d.body().hashCode()).nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }
  public void define(Pipeline p) {
    int size = p.parameters().integer("size", 0);
    p.output("rows", p.input(Input.of("docs", Doc.class, "id")).map(Row.class, d -> new Row(d.id(), noise(d, size))), "id");
  }""",  # noqa: E501
)


def trial(name, port, publishes_meanwhile):
    """Returns whether half of the disk is free at any time in the minute after the build has filled it."""
    disk = f"{WORK}/{name}"
    os.mkdir(disk)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=20m", "none", disk], check=True)
    df("init", f"{disk}/store", "--pipeline", "Docs", "--jar", JAR, "--partitions", "2")
    server = serve(SCRIPT, f"{disk}/store", port, "--every", "now") or broken("no server")

    def send(batch, count):
        return ask(port, "PUT", f"/v1/inputs/docs/batches/{batch}", lines(docs(batch, count, 500)))[0] in (200, 201)

    def logged(text):
        with open(f"{port}.log") as log:
            return text in log.read()

    send("first", 2000) and ask(port, "POST", "/v1/runs")[0] == 200 or broken("no first version")
    df("deploy", f"{disk}/store", "--pipeline", "Docs", "--jar", JAR, "--param", "size=20000")
    until(lambda: logged("Slice 1 of version 2"), 60) or broken("the build has no slices")
    if publishes_meanwhile:
        send("beside", 1) and ask(port, "POST", "/v1/runs")[0] == 200 or broken("no second version")
    until(lambda: logged("No space left"), 90) or broken("the build did not fill the disk")
    start = time.monotonic()
    has_room = until(lambda: os.statvfs(disk).f_bavail * os.statvfs(disk).f_frsize > 10 << 20, 60, 0.02)
    print(f"{name}: room={has_room} after {time.monotonic() - start:.0f} s; a batch is accepted: {send('after', 600)}")
    server.kill()
    return has_room


trial("control", 8081, False) or broken("the control got no room either")
has_room = trial("case", 8082, True)
verdict(
    not has_room,
    f"a minute after the build filled the disk and gave up, its room {'is' if has_room else 'is not'} back",
)
