#!/usr/bin/env python3
"""Each upload with a revisit decodes all pending batches for itself, and four do so at once. A backlog that is within
its limit then does not fit the heap."""
import concurrent.futures
import uuid

from common import broken, df, small_disk, verdict
from archives_lib import fetch, revisit
from servers_lib import Server

small_disk("disk", "1g")
df("init", "disk/store", "--pipeline", "webindex")
server = Server("disk/store", "--every", "off", DELTAFORGE_JAVA_OPTS="-Xmx128m -XX:ActiveProcessorCount=2").started()


def send(records, at_once):
    def one(record):
        return server.ask("PUT", f"/v1/inputs/crawl/batches/{uuid.uuid4()}?name=x.warc", record, timeout=90)[0]

    return list(concurrent.futures.ThreadPoolExecutor(at_once).map(one, records))


def pages(kind, count, second):
    return [kind(f"http://example.com/{i}", second, "<p>A") for i in range(count)]


# The limit is about 25,160 with this heap. A fix may lower it.
if (answers := set(send(pages(fetch, 25000, 1), 48)) | set(send(pages(fetch, 16, 2), 16))) - {200, 429}:
    broken("the control, which sends whole pages, got", answers)
answers = send(pages(revisit, 16, 3), 16)
ran_out = "OutOfMemoryError" in server.log()
verdict(ran_out or set(answers) - {200, 429}, f"16 uploads of one revisit each got {answers}; out of heap: {ran_out}")
