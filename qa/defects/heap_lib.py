"""A server with a small heap, and Parquet files that are written byte by byte."""
import atexit
import os
import re
import struct
import subprocess
import time
import urllib.error
import urllib.request

from common import SCRIPT, WORK, broken, build, df


def serve(store, *options, env=None, heap="-Xmx1g"):
    """Starts a server on a free port, and returns its process and its URL."""
    log = open(f"server-{time.monotonic_ns()}.log", "w+")
    java = f"{heap} -XX:ActiveProcessorCount=3 -Djava.io.tmpdir={WORK}"
    process = subprocess.Popen([SCRIPT, "serve", store, "--port", "0", "--every", "off", *options],
                               stdout=log, stderr=log, env={**os.environ, "DELTAFORGE_JAVA_OPTS": java, **(env or {})})
    process.log = log.name
    atexit.register(lambda: (process.kill(), process.wait()))
    for _ in range(600):
        found = re.search(r"http://127\.0\.0\.1:\d+", open(log.name).read())
        if found:
            return process, found.group()
        time.sleep(0.1)
    broken("the server did not start", open(log.name).read())


class I64(int):
    pass


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def thrift(value):
    """Returns the type and the bytes of a value in Thrift's compact protocol. A dict is a struct, by field number."""
    if isinstance(value, int):
        return 6 if isinstance(value, I64) else 5, varint(value << 1)
    if isinstance(value, str):
        return 8, varint(len(value)) + value.encode()
    if isinstance(value, list):
        items = list(map(thrift, value))
        kind, count = items[0][0], len(items)
        head = bytes([count << 4 | kind]) if count < 15 else bytes([0xF0 | kind]) + varint(count)
        return 9, head + b"".join(data for _, data in items)
    fields = ((number, *thrift(field)) for number, field in value.items())
    return 12, b"".join(bytes([kind]) + varint(number << 1) + data for number, kind, data in fields) + b"\0"


def sized(data):
    return struct.pack("<i", len(data)) + data


def run(count, value):
    return varint(count << 1) + bytes([value])


def page(count, data, encoding=0):
    return thrift({1: 0, 2: len(data), 3: len(data), 5: {1: count, 2: encoding, 3: 3, 4: 3}})[1] + data


def dictionary(count, data):
    return thrift({1: 2, 2: len(data), 3: len(data), 7: {1: count, 2: 0}})[1] + data


def parquet(path, schema, columns):
    """Writes a file of one row. Each column is its path, its number of values and its pages."""
    body, chunks = b"PAR1", []
    for names, values, pages in columns:
        chunks.append({2: I64(len(body)), 3: {1: 6, 2: [0], 3: names, 4: 0, 5: I64(values),
                                              6: I64(len(pages)), 7: I64(len(pages)), 9: I64(len(body))}})
        body += pages
    footer = thrift({1: 1, 2: schema, 3: I64(1), 4: [{1: chunks, 2: I64(len(body)), 3: I64(1)}]})[1]
    with open(path, "wb") as out:
        out.write(body + footer + struct.pack("<i", len(footer)) + b"PAR1")
    return path


def ask(url, data=None, method=None, timeout=60):
    try:
        with urllib.request.urlopen(urllib.request.Request(url, data, method=method), timeout=timeout) as answer:
            return answer.status, answer.read()[:300]
    except urllib.error.HTTPError as error:
        return error.code, error.read()[:400]
    except OSError as error:
        return None, str(error)


def put(url, name, path):
    return ask(f"{url}/v1/inputs/posts/batches/{name}?name={path}", open(path, "rb").read(), "PUT")


def exhausted(server):
    return "OutOfMemoryError" in open(server.log).read() or server.poll() is not None


build("Posts", 'record Meta(Optional<String> c0) {} record Post(String id, List<String> tags, Optional<Meta> meta) {} '
      'public void define(Pipeline p) { p.output("posts", p.input(Input.of("posts", Post.class, "id")), "id"); }')
df("init", "store", "--pipeline", "Posts", "--jar", "job.jar")
ID, TAGS = {1: 6, 3: 0, 4: "id"}, {1: 6, 3: 2, 4: "tags"}
ONE_ID = (["id"], 1, page(1, sized(b"a")))
ONE_TAG = page(1, sized(run(1, 0)) + sized(run(1, 1)) + sized(b"t"))
