#!/usr/bin/env python3
"""The Parquet library keeps the path of every column that it has ever seen in a static map. So well-formed uploads, one at a time, each with an
undeclared column of another long name, fill the server's heap for good. The control sends the same name each time."""
from common import *
import re, socket, struct, threading, time, urllib.error, urllib.request

def serve(store, *options, env=None, heap="-Xmx1g"):
    """Starts a server on a free port, and returns its process and its URL."""
    log = open(f"server-{time.monotonic_ns()}.log", "w+")
    env = {**os.environ, "DELTAFORGE_JAVA_OPTS": f"{heap} -XX:ActiveProcessorCount=3 -Djava.io.tmpdir={WORK}", **(env or {})}
    process = subprocess.Popen([SCRIPT, "serve", store, "--port", "0", "--every", "off", *options], stdout=log, stderr=log, env=env)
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
        return 9, (bytes([len(items) << 4 | items[0][0]]) if len(items) < 15 else bytes([0xF0 | items[0][0]]) + varint(len(items))) + b"".join(data for _, data in items)
    return 12, b"".join(bytes([thrift(field)[0]]) + varint(number << 1) + thrift(field)[1] for number, field in value.items()) + b"\0"


sized = lambda data: struct.pack("<i", len(data)) + data
run = lambda count, value: varint(count << 1) + bytes([value])
page = lambda count, data, encoding=0: thrift({1: 0, 2: len(data), 3: len(data), 5: {1: count, 2: encoding, 3: 3, 4: 3}})[1] + data
dictionary = lambda count, data: thrift({1: 2, 2: len(data), 3: len(data), 7: {1: count, 2: 0}})[1] + data


def parquet(path, schema, columns):
    """Writes a file of one row. Each column is its path, its number of values and its pages."""
    body, chunks = b"PAR1", []
    for names, values, pages in columns:
        chunks.append({2: I64(len(body)), 3: {1: 6, 2: [0], 3: names, 4: 0, 5: I64(values), 6: I64(len(pages)), 7: I64(len(pages)), 9: I64(len(body))}})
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
def trial(name, differs):
    server, url = serve("store", heap="-Xmx256m")
    for i in range(200):
        column = str(i * differs).ljust(1_200_000, "x")
        path = parquet("p.parquet", [{4: "post", 5: 3}, ID, TAGS, {1: 6, 3: 0, 4: column}], [ONE_ID, (["tags"], 1, ONE_TAG), ([column], 1, ONE_ID[2])])
        code = put(url, f"{name}{i}", path)[0]
        if code not in (200, 400) or exhausted(server):
            break
    bad = code not in (200, 400) or exhausted(server)
    told = f"{name}: upload {i + 1} got {code}, heap exhausted: {exhausted(server)}"
    server.kill()
    return bad, told


bad, told = trial("control", False)
print(told)
if bad:
    broken("the control failed")
verdict(*trial("other-names", True))
