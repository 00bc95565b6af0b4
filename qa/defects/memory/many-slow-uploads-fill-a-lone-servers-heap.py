"""Uploads that arrive slowly fill the heap of a server without Spark: all of them get 503, and reads fail.

Promise: the process that serves readers stays clear of what uploads take, and they wait for their turn or get 429
(docs/internals/workers.md). A server admits 2,048 uploads at once, and a crawl may have 1,200 crawlers.

Trigger: plain use. 1,200 crawlers each send 2.4 MB at 50 KB/s to a server with 512 MB. The control sends the same
to the same server with `--spark local[1]`, which has no child and reads the bodies by itself, as all servers did
before 0.4.0.

Cause: ForwardedUploads.Forwarding.read allocates a whole piece, of up to 512 KiB, and then waits in readNBytes
for the client to fill it. Meanwhile UploadService.Forwarder.Body keeps the last piece, though it has been read.
No budget counts these arrays, so 2,048 uploads can hold 1 GiB in each process. Both collectors thrash, and the
worker ends with all its uploads.
"""

import asyncio
import collections
import os
import resource
import subprocess

from common import SCRIPT, WORK, broken, df, lines, use_java, verdict

CRAWLERS, STEP = 1200, 50_000
BODY = lines({"url": f"https://a.example/{n}", "html": "<p>hello", "headers": "x" * STEP} for n in range(48))
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
use_java(f"-Xmx512m -XX:ActiveProcessorCount=4 -Djava.io.tmpdir={WORK} -Dspark.ui.enabled=false")
os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"


async def ask(
    port: int, method: str, path: str, body: bytes = b"", pause: float = 0, timeout: float = 130
) -> tuple[int, str]:
    async def exchange() -> tuple[int, str]:
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        try:
            writer.write(
                f"{method} {path} HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: close\r\n"
                f"Content-Length: {len(body)}\r\n\r\n".encode()
            )
            answer = asyncio.ensure_future(reader.read())
            for at in range(0, len(body), STEP):
                if not answer.done():
                    writer.write(body[at:at + STEP])
                    await asyncio.sleep(pause)
            text = (await answer).decode()
            return int(text[9:12] or 0), text.partition('"detail":"')[2][:90]
        finally:
            writer.close()

    try:
        return await asyncio.wait_for(exchange(), timeout)
    except (OSError, asyncio.TimeoutError) as e:
        return 0, type(e).__name__


async def load(port: int) -> tuple[collections.Counter, int]:
    for _ in range(200):
        if (await ask(port, "GET", "/v1/status"))[0] == 200:
            break
        await asyncio.sleep(0.3)
    if (await ask(port, "PUT", "/v1/inputs/crawl/batches/first", BODY))[0] != 200 or (
        await ask(port, "POST", "/v1/runs")
    )[0] != 200:
        broken("the server does not publish")

    async def crawl(n: int) -> tuple[int, str]:
        await asyncio.sleep(n / 300)
        return await ask(port, "PUT", f"/v1/inputs/crawl/batches/crawler-{n}", BODY, pause=1)

    uploads, failed_reads = asyncio.gather(*map(crawl, range(CRAWLERS))), 0
    while not uploads.done():
        failed_reads += (await ask(port, "GET", "/v1/tables/domains/rows?key=a.example", timeout=15))[0] != 200
        await asyncio.sleep(0.5)
    return collections.Counter(answer for answer in uploads.result() if answer[0] not in (200, 429)), failed_reads


def trouble(store: str, port: int, *options: str) -> str:
    df("init", store, "--pipeline", "webindex", "--partitions", "4")
    with open(f"{store}.log", "w") as log:
        server = subprocess.Popen(
            [SCRIPT, "serve", store, "--port", str(port), "--every", "off", *options], stdout=log, stderr=log
        )
    try:
        failed, failed_reads = asyncio.run(load(port))
    finally:
        server.kill()
        server.wait()
    if not failed and not failed_reads:
        return ""
    return f"{failed.total()} uploads failed {failed.most_common(2)}, and {failed_reads} reads failed or were slow"


if seen := trouble("control", 8100, "--spark", "local[1]"):
    broken("the control failed:", seen)
seen = trouble("store", 8101)
verdict(seen, seen or "every upload was accepted or told to wait, and every read was answered")
