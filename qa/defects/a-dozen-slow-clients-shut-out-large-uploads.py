#!/usr/bin/env python3
"""An upload of over 8 MiB keeps one of a few turns (11 with a heap of 1 GB) while its client sends the rest. A dozen slow clients of sound
uploads so shut out every other upload of over 8 MiB, for as long as they trickle, while the server is idle. The control has two slow clients."""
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
body = b"".join(json.dumps({"id": str(i), "tags": ["x" * 10_000]}).encode() + b"\n" for i in range(1000))
server, url = serve("store")
peers = []


def add_slow_clients(count):
    for _ in range(count):
        peer = socket.create_connection(("127.0.0.1", int(url.split(":")[-1])), timeout=30)
        peer.sendall(f"PUT /v1/inputs/posts/batches/slow{len(peers)} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body) + 10**6}\r\n\r\n".encode() + body[:8_500_000].rsplit(b"\n", 1)[0] + b"\n")
        peers.append(peer)
    time.sleep(3)


def trickle():
    for _ in range(300):
        for peer in list(peers):
            try:
                peer.sendall(b"\n" * 1000)
            except OSError:
                pass
        time.sleep(1)


def fast(name):
    start = time.monotonic()
    return ask(f"{url}/v1/inputs/posts/batches/{name}", body, "PUT", timeout=90), round(time.monotonic() - start)


threading.Thread(target=trickle, daemon=True).start()
add_slow_clients(2)
answer, seconds = fast("control")
print("control:", answer, seconds, "s")
if answer[0] != 200:
    broken("the control was not accepted")
add_slow_clients(10)
answer, seconds = fast("beside")
verdict(answer[0] != 200 or seconds > 40, f"beside {len(peers)} slow clients, a fast upload of 10 MB got {answer} after {seconds} s")
