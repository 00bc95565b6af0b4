#!/usr/bin/env python3
"""A server has the heap that it gets in the Helm chart's container of 4 GiB. 44 producers each upload a file of 400
KB, with the window of `zstd --long`, which the guide allows. Each upload takes 128 MiB outside the heap, and nothing
counts that. The server grows beyond 4 GiB, where its container would be killed. The control sends the same lines
with a window of 2 MiB. It needs 6.5 GB of memory, and about 60 s."""
from common import broken, df, verdict
from sources_lib import http, serve
import subprocess
from concurrent.futures import ThreadPoolExecutor

LIMIT_MIB, PRODUCERS = 4096, 44


def zstd_frame(window_log, producer):
    raw, repeated = 0, 1

    def block(kind, size, data, last=0):
        return (size << 3 | kind << 1 | last).to_bytes(3, "little") + data

    parts = [b"\x28\xb5\x2f\xfd\0", bytes([window_log - 10 << 3])]
    for line in range(5000):
        start = b'{"url":"http://site.example/%d/%d","html":"<p>x","ignored":"' % (producer, line)
        parts += [block(raw, len(start), start), block(repeated, 1 << 17, b"x"), block(raw, 3, b'"}\n')]
    return b"".join([*parts, block(raw, 0, b"", last=1)])


def peak_mib_of(pid):
    return int(next(it for it in open(f"/proc/{pid}/status") if it.startswith("VmHWM")).split()[1]) >> 10


def peak_mib_after(window_log):
    def send(i):
        return http(
            "PUT", f"{url}/v1/inputs/crawl/batches/{window_log}-{i}?name=a.jsonl.zst", zstd_frame(window_log, i), 150
        )[0]

    with ThreadPoolExecutor(PRODUCERS) as pool:
        statuses = set(pool.map(send, range(PRODUCERS)))
    # The server's worker parses the uploads, and shares its container.
    workers = subprocess.run(["pgrep", "-P", str(server.pid)], capture_output=True, text=True).stdout.split()
    peak = sum(map(peak_mib_of, [server.pid, *(workers or broken("the server has no worker"))]))
    print(f"windows of {1 << window_log - 20} MiB: statuses {statuses}, and a peak of {peak} MiB", flush=True)
    return peak


df("init", "store", "--pipeline", "webindex", "--partitions", "2")
server = serve("store", 8080, "--every", "off", java_options=f"-Xmx{LIMIT_MIB * 6 // 10}m")
url = server.url
if peak_mib_after(21) > LIMIT_MIB:
    broken("the control exceeds the limit")
peak = peak_mib_after(27)
verdict(peak > LIMIT_MIB, f"a server for a container of {LIMIT_MIB} MiB took {peak} MiB")
