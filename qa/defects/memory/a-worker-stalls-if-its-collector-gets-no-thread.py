#!/usr/bin/env python3
"""Promise: a server publishes again by itself once a shortage is over (the README's known issues).

Trigger: for a few seconds the worker may start no thread, and its first collection falls into them. The control
has `-XX:-UseDynamicNumberOfGCThreads`.

Cause: Java 17's parallel collector starts its threads as it needs them, and spins for good if one fails to start.
The server takes that for a long collection, and replaces the worker only after five minutes. About 2 minutes.
"""

import glob
import os
import random
import subprocess
import threading
import time

from common import SCRIPT, SMALL, broken, lines, until, verdict
from servers_lib import ask, init

USER = str(random.randrange(1 << 20, 1 << 30))
AS_USER = ["setpriv", "--reuid", USER, "--regid", USER, "--clear-groups"]
AS_USER += ["--inh-caps", "+dac_override", "--ambient-caps", "+dac_override"]
TOKEN = "t" * 32
JOB = """record Item(long id, String text) {}
  public void define(Pipeline p) {
    p.output("items", p.input(Input.of("items", Item.class, "id")).map(Item.class, it -> {
      String text = it.text();
      for (int i = 0; it.id() > 1 && i < 2000; i++) text = text.substring(0, 1).repeat(1 << 20);
      return new Item(it.id(), text.substring(0, 1));
    }), "id");
  }"""


def limit(process: str, threads: int) -> None:
    subprocess.run([*AS_USER, "prlimit", "--pid", process, f"--nproc={threads}:"], check=True)


def publishes_after_a_shortage(port: int, options: str) -> bool:
    def publish(key: int) -> bool:
        headers = {"Authorization": f"Bearer {TOKEN}"}
        ask(port, "PUT", f"/v1/inputs/-/batches/{key}", lines([dict(id=key, text="x")]), headers, 20)
        return bool(ask(port, "POST", "/v1/runs", None, headers, 40)[0] == 200)

    init(f"store{port}", JOB, "Wasteful", partitions=1)
    subprocess.run(["chown", "-R", USER, "."], check=True)
    # With these sizes nothing is collected before the second record.
    java = f"{SMALL} -Xms1g -Xmx1g -Xmn600m -XX:MetaspaceSize=512m {options}"
    server = subprocess.Popen(
        [*AS_USER, "prlimit", "--nproc=1000", SCRIPT, "serve", f"store{port}", "--port", str(port), "--every", "off"],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        env=dict(os.environ, TMPDIR=os.getcwd(), DELTAFORGE_ADMIN_TOKEN=TOKEN, DELTAFORGE_JAVA_OPTS=java),
    )
    if not (until(lambda: ask(port, "GET", "/healthz")[0] == 200, 120) and publish(0) and publish(1)):
        broken("the server does not publish")
    (worker,) = [it for path in glob.glob(f"/proc/{server.pid}/task/*/children") for it in open(path).read().split()]
    limit(worker, 1)
    threading.Thread(target=publish, args=(2,), daemon=True).start()
    time.sleep(10)
    limit(worker, 1000)
    try:
        return publish(3)
    finally:
        server.kill()


if not publishes_after_a_shortage(8100, "-XX:-UseDynamicNumberOfGCThreads"):
    broken("the control stalls too")
verdict(not publishes_after_a_shortage(8101, ""), "no version came in the minute after the shortage")
