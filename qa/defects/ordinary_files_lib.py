"""What the scripts about ordinary files share: a job that copies its input, and small writers of Parquet and WARC."""
import atexit
import os
import subprocess
from common import SCRIPT, WORK, attempt, broken, build, df, rows, verdict
import itertools
import re
import struct
import time
import uuid

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
NUMBERS = itertools.count()


def job(fields, key, more="", option=""):
    """Compiles a job whose table `t` is its only input. `more` declares other types."""
    return build(
        "Copy",
        (
            f"{more} record Row({fields}) {{}} public void define(Pipeline p) "
            f'{{ p.output("t", p.input(Input.of("in", Row.class, "{key}"){option}), "{key}"); }}'
        ),
    )


def new_store(jar):
    store = f"store{next(NUMBERS)}"
    df("init", store, "--pipeline", "Copy", "--jar", jar, "--partitions", "1")
    return store


def save(path, data):
    os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
    with open(path, "wb") as out:
        out.write(data.encode() if isinstance(data, str) else data)
    return path


def table(target):
    df("run", target)
    return sorted(rows(target, "t"), key=lambda row: list(row.values())[0])


def read(jar, name, data, store=None):
    """Submits a file. Returns the table, or None after a refusal, and all that the command said."""
    store = store or new_store(jar)
    done = attempt("submit", store, save(f"in{next(NUMBERS)}/{name}", data))
    if done.returncode not in (0, 2):
        broken(done.stderr)
    return None if done.returncode else table(store), " ".join((done.stdout + done.stderr).split())


def judge(got, said, expected, cause):
    """It holds if the table is right, or if a refusal or a warning matches `cause`. Without a cause, only the first will do."""  # noqa: E501
    if got == expected:
        verdict(False, "the file gave the same table as the clean one")
    if cause and re.search(cause, said, re.I):
        verdict(False, f"the cause was named: {said}")
    verdict(
        True, f"refused with: {said}" if got is None else f"the table is {got}, not {expected}. The answer was: {said}"
    )


def compare(jar, name, clean, real, cause, count):
    """The clean file is the control, and must give `count` rows."""
    expected, said = read(jar, name, clean)
    if expected is None or len(expected) != count:
        broken("the control failed:", expected, said)
    judge(*read(jar, name, real), expected, cause)


def serve(store):
    """Starts a server, and returns its URL."""
    log = open(f"{store}.log", "w")
    process = subprocess.Popen([SCRIPT, "serve", store, "--port", "0", "--every", "off"], stdout=log, stderr=log)
    atexit.register(lambda: (process.kill(), process.wait()))
    for _ in range(900):
        found = re.search(r"http://127\.0\.0\.1:\d+", open(log.name).read())
        if found:
            return found.group()
        time.sleep(0.1)
    broken("the server did not start", open(log.name).read())


def watch(target, files):
    """Has a source take these finished files. Returns the table, or None if the source stopped, and all that an operator is shown."""  # noqa: E501
    folder = os.path.abspath(f"watched{next(NUMBERS)}")
    for name, data in files.items():
        os.utime(save(f"{folder}/{name}", data), (time.time() - 600,) * 2)
    df("source", "add", target, "files", "--from", folder)
    done = attempt("source", "sync", target, "files")
    said = done.stdout + done.stderr + df("source", "list", target) + df("status", target) + df("batches", target)
    return None if done.returncode else table(target), " ".join(said.replace(WORK, "").split())


def fetch(url, date, body, media="text/html", asked="", answered=""):
    """Returns the two WARC records of a GET with the status 200. `asked` and `answered` are further HTTP headers."""
    ids = [f"<urn:uuid:{uuid.uuid4()}>" for _ in range(2)]
    blocks = {
        "request": f"GET /{url.split('/', 3)[3]} HTTP/1.1\r\nHost: {url.split('/')[2]}\r\n{asked}\r\n",
        "response": f"HTTP/1.1 200 OK\r\nContent-Type: {media}\r\n{answered}Content-Length: {len(body)}\r\n\r\n{body}",
    }
    return "".join(
        f"WARC/1.1\r\nWARC-Type: {kind}\r\nWARC-Date: {date}\r\nWARC-Record-ID: {ids[i]}\r\nWARC-Concurrent-To:"
        f" {ids[1 - i]}\r\nWARC-Target-URI: {url}\r\nContent-Type: application/http; msgtype={kind}\r\nContent-Length:"
        f" {len(block)}\r\n\r\n{block}\r\n\r\n"
        for i, (kind, block) in enumerate(blocks.items())
    )


INT64, FLOAT, DOUBLE, TEXT = 2, 4, 5, 6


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
        return 9, bytes([len(items) << 4 | items[0][0]]) + b"".join(data for _, data in items)
    fields = [(number, *thrift(field)) for number, field in value.items() if field is not None]
    return 12, b"".join(bytes([kind]) + varint(number << 1) + data for number, kind, data in fields) + b"\0"


def parquet(*columns, required=0):
    """Returns a small file. A column is a dotted path, a type and values, and is optional if one of those is None.
    With `required=None` the other columns state no repetition."""
    data, chunks, tree = b"PAR1", [], []
    for path, kind, values in columns:
        page = b"".join(
            (
                struct.pack("<i", len(v)) + v.encode()
                if kind == TEXT
                else struct.pack({INT64: "<q", FLOAT: "<f", DOUBLE: "<d"}[kind], v)
            )
            for v in values
            if v is not None
        )
        if None in values:
            page = struct.pack("<i", 2 * len(values)) + b"".join(bytes([2, v is not None]) for v in values) + page
        page = thrift({1: 0, 2: len(page), 3: len(page), 5: {1: len(values), 2: 0, 3: 3, 4: 3}})[1] + page
        *groups, leaf = path.split(".")
        chunks.append(
            {
                2: I64(len(data)),
                3: {
                    1: kind,
                    2: [0, 3],
                    3: [*groups, leaf],
                    4: 0,
                    5: I64(len(values)),
                    6: I64(len(page)),
                    7: I64(len(page)),
                    9: I64(len(data)),
                },
            }
        )
        data += page
        level = tree
        for group in groups:
            if not level or level[-1][0] != group:
                level.append((group, []))
            level = level[-1][1]
        level.append((leaf, {1: kind, 3: 1 if None in values else required, 4: leaf, 6: 0 if kind == TEXT else None}))

    def elements(level):
        return [
            element
            for name, node in level
            for element in ([node] if isinstance(node, dict) else [{3: 0, 4: name, 5: len(node)}, *elements(node)])
        ]

    count = I64(len(columns[0][2]))
    footer = thrift(
        {
            1: 1,
            2: [{4: "schema", 5: len(tree)}, *elements(tree)],
            3: count,
            4: [{1: chunks, 2: I64(len(data)), 3: count}],
        }
    )[1]
    return data + footer + struct.pack("<i", len(footer)) + b"PAR1"
