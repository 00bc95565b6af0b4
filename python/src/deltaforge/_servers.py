"""Repeats a request, server after server, until one gives an answer that another try would not change."""
import contextlib
import dataclasses
import http.client
import json
import random
import shutil
import socket
import ssl
import threading
import time
import urllib.parse
from collections.abc import Iterator, Mapping, Sequence
from typing import IO

PROBE_SECONDS = 2.5
# Ends the wait on a connection that a firewall has forgotten. Every request is safe to repeat.
SILENT_SECONDS = 600


class DeltaForgeError(Exception):
    """A server's refusal, with its `code`. After UNAVAILABLE, a batch may have been accepted."""

    def __init__(self, code: str, detail: str) -> None:
        super().__init__(code, detail)
        self.code = code
        self.detail = detail

    def __str__(self) -> str:
        return self.detail


class NoVerdict(Exception):
    """The server is busy or away, or something else answered in its place."""

    def __init__(self, reason: str, pause: float = 0, may_have_arrived: bool = True) -> None:
        super().__init__(reason)
        self.pause = pause
        self.may_have_arrived = may_have_arrived


@dataclasses.dataclass(frozen=True)
class Request:
    method: str
    target: str
    body: IO[bytes] | None = None
    headers: Mapping[str, str] = dataclasses.field(default_factory=dict)


class Server:
    """One address, with its idle connections."""

    def __init__(self, url: str, token: str | None, tls: ssl.SSLContext | None) -> None:
        self.url = url
        self._parts = urllib.parse.urlsplit(url.strip().rstrip("/"))
        if self._parts.scheme not in ("http", "https") or not self._parts.hostname:
            raise ValueError(f"{url!r} is not a server's URL, such as http://localhost:8080")
        self._headers = {"Authorization": "Bearer " + token.strip()} if token else {}
        self._tls = tls
        self._idle: list[http.client.HTTPConnection] = []

    def send(self, request: Request, into: IO[bytes]) -> http.client.HTTPMessage:
        """Replaces the content of `into` with the whole answer, and returns its headers."""
        connection = self._take_connection()
        try:
            with self._watching(connection.sock):
                answer = self._exchange(connection, request, into)
        except BaseException as failure:
            connection.close()
            if isinstance(failure, (OSError, http.client.HTTPException)):
                self.close()
                raise NoVerdict(repr(failure)) from failure
            raise
        if not answer.will_close:
            self._idle.append(connection)

        kind = answer.headers.get_content_type()
        if answer.status == 200 and (kind == "application/json" or "DeltaForge-Version-Id" in answer.headers):
            return answer.headers
        if kind != "application/problem+json":
            raise NoVerdict(f"an answer of {answer.status} in {kind}, which is not DeltaForge's")
        problem = json.load(into)
        if answer.status in (429, 503):
            raise NoVerdict(problem["detail"], float(answer.headers.get("Retry-After", 0)))
        code = "FORBIDDEN" if answer.status in (401, 403) else problem.get("code") or "FAILED"
        raise DeltaForgeError(code.upper(), problem["detail"])

    def close(self) -> None:
        with contextlib.suppress(IndexError):
            while True:
                self._idle.pop().close()

    def _take_connection(self) -> http.client.HTTPConnection:
        with contextlib.suppress(IndexError):
            return self._idle.pop()
        connection = self._new_connection()
        try:
            connection.connect()
        except OSError as failure:
            raise NoVerdict(f"cannot connect ({failure})", may_have_arrived=False) from failure
        connection.sock.settimeout(SILENT_SECONDS)
        return connection

    def _new_connection(self) -> http.client.HTTPConnection:
        host = self._parts.netloc
        if self._parts.scheme == "https":
            return http.client.HTTPSConnection(host, timeout=PROBE_SECONDS, blocksize=1 << 18, context=self._tls)
        return http.client.HTTPConnection(host, timeout=PROBE_SECONDS, blocksize=1 << 18)

    def _exchange(
        self, connection: http.client.HTTPConnection, request: Request, into: IO[bytes]
    ) -> http.client.HTTPResponse:
        headers = {**self._headers, **request.headers}
        if request.body is not None:
            headers["Content-Length"] = str(request.body.seek(0, 2))
            request.body.seek(0)
        connection.request(request.method, self._parts.path + request.target, request.body, headers)
        answer = connection.getresponse()

        into.seek(0)
        into.truncate()
        shutil.copyfileobj(answer, into)
        if answer.length:
            raise http.client.IncompleteRead(b"", answer.length)
        into.seek(0)
        return answer

    @contextlib.contextmanager
    def _watching(self, link: socket.socket) -> Iterator[None]:
        """Breaks the link once the server shows no sign of life, since a sound request may take any time."""
        done = threading.Event()

        def watch() -> None:
            while not done.wait(PROBE_SECONDS):
                if not self._is_alive() and not done.is_set():
                    with contextlib.suppress(OSError):
                        link.shutdown(socket.SHUT_RDWR)

        threading.Thread(target=watch, daemon=True).start()
        try:
            yield
        finally:
            done.set()

    def _is_alive(self) -> bool:
        with contextlib.closing(self._new_connection()) as probe:
            try:
                probe.request("GET", self._parts.path + "/healthz")
                probe.getresponse().read()
            except (OSError, http.client.HTTPException):
                return False
        return True


class Failover:
    """The servers of one store. A request starts at the one that last answered."""

    def __init__(self, servers: Sequence[Server], retry_seconds: float) -> None:
        self.servers = list(servers)
        self._retry_seconds = retry_seconds

    def send(self, request: Request, into: IO[bytes], was_sent: bool = False) -> http.client.HTTPMessage:
        deadline = None
        backoff = 0.05
        while True:
            problems = []
            pause = backoff
            servers = self.servers
            for index, server in enumerate(servers):
                try:
                    headers = server.send(request, into)
                except NoVerdict as failure:
                    problems.append(f"\n  {server.url}: {failure}")
                    pause = max(pause, failure.pause)
                    was_sent |= failure.may_have_arrived
                except DeltaForgeError as refusal:
                    # Another server may know this token, and have accepted the batch.
                    if refusal.code == "FORBIDDEN" and was_sent and request.method != "GET":
                        raise _unavailable(request, [f"\n  {server.url}: {refusal}"]) from refusal
                    raise
                else:
                    self.servers = servers[index:] + servers[:index]
                    return headers

            deadline = deadline or time.monotonic() + self._retry_seconds
            if time.monotonic() >= deadline:
                raise _unavailable(request, problems)
            time.sleep(pause * random.uniform(1, 1.5))
            backoff = min(2 * backoff, 1.6)


def _unavailable(request: Request, problems: list[str]) -> DeltaForgeError:
    effect = "" if request.method == "GET" else " It may have taken effect, and is safe to repeat under its id."
    return DeltaForgeError(
        "UNAVAILABLE", f"No server could answer {request.method} {request.target[:500]}.{effect}{''.join(problems)}")
