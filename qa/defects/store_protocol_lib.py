"""What the scripts on the store's protocol share: MinIO, a proxy in front of it, servers, and a clock that can be set."""  # noqa: E501
import base64
import hashlib
import hmac
import http.client
import json
import os
import socket
import struct
import subprocess
import threading
import time

MINIO = 9000
SMALL_JVM = "-Xmx700m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"


def ask(port, method, path, body=None, headers=None, timeout=30):
    """Returns the status and the body, as JSON if it is that. The status is 0 without an answer."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        connection.request(method, path, body, headers or {})
        answer = connection.getresponse()
        status, data = answer.status, answer.read()
    except (OSError, http.client.HTTPException) as e:
        return 0, repr(e)
    finally:
        connection.close()
    try:
        return status, json.loads(data)
    except ValueError:
        return status, data


def until(condition, seconds, pause=0.2):
    end = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < end:
        time.sleep(pause)
    return found


def lines(records):
    return "".join(json.dumps(record) + "\n" for record in records).encode()


def s3_env(port):
    return dict(
        AWS_ENDPOINT_URL=f"http://127.0.0.1:{port}",
        AWS_REGION="us-east-1",
        AWS_ACCESS_KEY_ID="test-key",
        AWS_SECRET_ACCESS_KEY="test-secret",
        AWS_EC2_METADATA_DISABLED="true",
    )


def signed(method, path, query=""):
    now, digest = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(b"").hexdigest()
    headers = {"host": f"127.0.0.1:{MINIO}", "x-amz-content-sha256": digest, "x-amz-date": now}
    request = "\n".join([method, path, query, *(f"{k}:{v}" for k, v in headers.items()), "", ";".join(headers), digest])
    scope, key = [now[:8], "us-east-1", "s3", "aws4_request"], b"AWS4test-secret"
    for text in (
        *scope,
        "\n".join(["AWS4-HMAC-SHA256", now, "/".join(scope), hashlib.sha256(request.encode()).hexdigest()]),
    ):
        key = hmac.digest(key, text.encode(), "sha256")
    headers["Authorization"] = (
        f"AWS4-HMAC-SHA256 Credential=test-key/{'/'.join(scope)}, "
        f"SignedHeaders={';'.join(headers)}, Signature={key.hex()}"
    )
    return ask(MINIO, method, f"{path}?{query}".rstrip("?"), None, headers)


def start_minio(folder):
    """Starts MinIO with the bucket `bucket`, and returns whether it answers."""
    settings = dict(
        os.environ,
        MINIO_ROOT_USER="test-key",
        MINIO_ROOT_PASSWORD="test-secret",
        MINIO_UPDATE="off",
        MINIO_BROWSER="off",
        MINIO_CALLHOME_ENABLE="off",
        GOMAXPROCS="3",
    )
    os.makedirs(folder)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g", "none", folder], check=True)
    subprocess.Popen(
        ["minio", "server", "--certs-dir", f"{folder}/certs", "--address", f"127.0.0.1:{MINIO}", f"{folder}/data"],
        env=settings,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    return until(lambda: signed("PUT", "/bucket")[0] in (200, 409), 60)


class Request:
    """One request at the proxy, whose body is read only on demand."""

    def __init__(self, client, reader, head):
        self.client, self.reader, self.head, self.body = client, reader, head, None
        self.method, self.path = head.decode().split(" ")[:2]
        self.length = length_in(head) or 0

    def whole(self):
        if self.body is None:
            self.body = self.reader.read(self.length)
            if len(self.body) < self.length:
                raise OSError("the client has gone")
        return self.head + self.body


def head_of(reader):
    head = b""
    while not head.endswith(b"\r\n\r\n"):
        line = reader.readline()
        if not line:
            raise OSError("closed")
        head += line
    return head


def length_in(head):
    found = [line[15:] for line in head.lower().split(b"\r\n") if line.startswith(b"content-length:")]
    return int(found[0]) if found else None


UPSTREAM = threading.local()


def forward(request):
    """Returns the bytes of MinIO's answer."""
    if not hasattr(UPSTREAM, "socket"):
        UPSTREAM.socket = socket.create_connection(("127.0.0.1", MINIO))
        UPSTREAM.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        UPSTREAM.reader = UPSTREAM.socket.makefile("rb")
    try:
        UPSTREAM.socket.sendall(request.whole())
    except (BrokenPipeError, ConnectionResetError):
        pass  # MinIO has refused the request without reading its body.
    answer = head_of(UPSTREAM.reader)
    if request.method != "HEAD" and b"transfer-encoding: chunked" in answer.lower():
        while True:
            line = UPSTREAM.reader.readline()
            answer += line + UPSTREAM.reader.read(int(line, 16) + 2)
            if not int(line, 16):
                return answer
    return answer + UPSTREAM.reader.read(0 if request.method == "HEAD" else length_in(answer) or 0)


def error(request, status, code):
    request.whole()
    body = b"" if request.method == "HEAD" else f"<Error><Code>{code}</Code></Error>".encode()
    return f"HTTP/1.1 {status} X\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body


class Proxy:
    """Passes each request to `handle`, which returns the answer's bytes, or None to close the connection."""

    def __init__(self, port, handle=forward):
        self.handle = handle
        self.listener = socket.create_server(("127.0.0.1", port), backlog=512)
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            threading.Thread(target=self.talk, args=(self.listener.accept()[0],), daemon=True).start()

    def talk(self, client):
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with client, client.makefile("rb") as reader:
            try:
                while (answer := self.handle(Request(client, reader, head_of(reader)))) is not None:
                    client.sendall(answer)
            except (OSError, ValueError):
                pass


def serve(command, store, port, *options, **env):
    """Starts a server, whose log is `PORT.log`. Returns None if it does not answer."""
    process = subprocess.Popen(
        [command, "serve", store, "--port", str(port), *options],
        env=dict(os.environ, **env),
        stdout=open(f"{port}.log", "a"),
        stderr=subprocess.STDOUT,
    )
    return process if until(lambda: ask(port, "GET", "/healthz")[0] == 200, 90) else None


class Clock:
    """Shifts the time of day of the processes that are started with `env`."""

    def __init__(self, folder):
        with open(f"{folder}/clock.c", "w") as out:
            out.write(
                r"""#define _GNU_SOURCE
                #include <dlfcn.h>
                #include <fcntl.h>
                #include <stdlib.h>
                #include <sys/mman.h>
                #include <sys/time.h>
                #include <time.h>
                static volatile long *shift;
                __attribute__((constructor)) static void init(void) {
                  shift = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_SHIFT"), O_RDONLY | O_CLOEXEC), 0); }
                #define REAL(n) static __typeof__(n) *real; if (!real) real = dlsym(RTLD_NEXT, #n)
                int clock_gettime(clockid_t c, struct timespec *t) {
                  REAL(clock_gettime); int r = real(c, t); if (shift && c == CLOCK_REALTIME) t->tv_sec += *shift; return r; }
                int gettimeofday(struct timeval *t, void *z) {
                  REAL(gettimeofday); int r = real(t, z); if (shift) t->tv_sec += *shift; return r; }"""  # noqa: E501
            )
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", f"{folder}/clock.so", f"{folder}/clock.c", "-ldl"], check=True)
        self.file = os.open(f"{folder}/shift", os.O_RDWR | os.O_CREAT)
        self.set(0)
        self.env = dict(LD_PRELOAD=f"{folder}/clock.so", CLOCK_SHIFT=f"{folder}/shift")

    def set(self, seconds):
        os.pwrite(self.file, struct.pack("q", seconds), 0)


DOCS = """
  public record Doc(String id, String body) {}
  public record Size(String id, long size) {}
  public void define(Pipeline p) {
    int extra = p.parameters().integer("extra", 0);
    p.output("sizes", p.input(Input.of("docs", Doc.class, "id")).map(Size.class, d -> new Size(d.id(), d.body().length() + extra)), "id");
  }"""  # noqa: E501


def docs(prefix, count, size):
    """Returns records of the job DOCS, whose bodies hardly compress."""
    return [dict(id=f"{prefix}{n}", body=base64.b64encode(os.urandom(size)).decode()[:size]) for n in range(count)]
