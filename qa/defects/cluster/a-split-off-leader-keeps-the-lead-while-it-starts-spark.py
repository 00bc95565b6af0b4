"""On S3, a new leader is split off before it has an application on Spark, and a full run then needs one. Each start of
Spark blocks for a minute, and only an application asks the leader to resign, so no version comes for three minutes.
Without the failover, the leader has an application, and a version comes within a minute. Needs about 10 GB."""
import os
import sys
import time

from common import ROOT, SCRIPT, broken, verdict

sys.path.insert(0, f"{ROOT}/qa/clients-record")
from calls import Calls  # noqa: E402
from faults import Faults  # noqa: E402
from machines import Cluster, sh, within  # noqa: E402
from writers import Writers  # noqa: E402

del os.environ["DELTAFORGE_JAVA_OPTS"]
home = os.path.dirname(SCRIPT)
sh(f"javac -cp '{home}/lib/core/*:{home}/dist/target/deltaforge/lib/core/*' -d classes "
   f"{ROOT}/qa/clients-record/Crawl.java; jar cf crawl.jar -C classes .")
cluster = Cluster(SCRIPT, True, "--pipeline Crawl --jar crawl.jar --param top=3 --param prefix=")
calls = Calls(cluster.token, "record.jsonl")
writers, faults = Writers(calls, SCRIPT, 1), Faults(cluster, 1)
writers.load_all()
writers.run()


def has_published_again():
    calls.once("POST", "/runs?mode=full", timeout=5)
    reply = calls.once("GET", "/status")
    return reply.status == 200 and reply.json()["version"] > 1


freeze = faults.frozen_leader()
next(freeze)
time.sleep(10)
next(freeze, None)
cluster.becomes_healthy()
reply = calls.once("GET", "/status")
if reply.status != 200 or reply.json()["version"] != 1:
    broken("the cluster is not at its first version after the failover")

split = faults.split_leader()
next(split)
published = within(120, has_published_again)
verdict(not published, f"{'a' if published else 'no'} version came in the two minutes after the leader was split off")
