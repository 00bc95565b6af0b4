#!/usr/bin/env python3
"""The backlog's limit and a run's size count batches, but the heap goes by their files. A server confirms 800 batches
of 250 files, a thirtieth of its limit, and then runs out of heap in every run."""
import concurrent.futures
import os
import time

from common import broken, df, small_disk, verdict, write
from servers_lib import Server, ask


def outcome(store, port, files):
    df("init", store, "--pipeline", "webindex")
    server = Server(store, "--every", "off", port=port, DELTAFORGE_JAVA_OPTS="-Xmx128m -XX:ActiveProcessorCount=2")

    def send(batch):
        folder = os.path.abspath(f"{store}/inbox/{batch}")
        for file in range(files):
            write(
                f"{folder}/part-{file:05}.jsonl",
                ({"url": f"http://example.com/{page}", "html": f"<p>{batch}"} for page in range(file, 250, files)),
            )
        return ask(port, "POST", f"/v1/inputs/crawl/batches/{batch}/takeover?call=1&from={folder}", b"", timeout=120)[0]

    pool = concurrent.futures.ThreadPoolExecutor(6)
    answers = list(pool.map(send, range(800)))
    if answers[0] != 200 or set(answers) - {200, 429}:
        broken("the uploads got", set(answers))
    run = pool.submit(ask, port, "POST", "/v1/runs", timeout=90)

    def ran_out():
        return "OutOfMemoryError" in server.log()

    while not run.done() and not ran_out():
        time.sleep(0.5)
    result = (
        "runs out of heap"
        if ran_out()
        else (
            "gives no answer in 90 s"
            if run.result()[0] == 0
            else "publishes" if run.result()[0] == 200 else f"fails with {run.result()}"
        )
    )
    server.kill()
    return answers.count(200), result


small_disk("disk", "2g")
if (control := outcome("disk/control", 8101, 1))[1] != "publishes":
    broken("the control", control)
confirmed, result = outcome("disk/store", 8102, 250)
verdict(result != "publishes", f"{confirmed} batches of 250 files were confirmed, and their run {result}")
