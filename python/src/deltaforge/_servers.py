"""Repeats a request, server after server, until one gives an answer that another try would not change."""
import contextlib
import dataclasses
import http.client
import random
import selectors
import socket
import ssl
import threading
import time
import urllib.parse
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import IO, NamedTuple

from ._delivery import MOST_SECONDS_OF_SILENCE, Delivery
from ._lines import Row, parse

PROBE_SECONDS = 2.5
KEEPALIVE_SECONDS = 60
BLOCK_BYTES = 64 << 10
# How often a long request gets all its time for retries anew, after it was worked on.
MOST_OUTAGES = 5
SILENT = "no sign of life"
# The codes of the errors that another try would not change.
VERDICTS = frozenset({
    "BAD_USAGE", "BAD_INPUT", "ID_REUSED", "OUTDATED", "NOT_FOUND", "EXPIRED", "SEALED",
    "USER_CODE", "NON_DETERMINISTIC",
    "CHECK_FAILED", "DAMAGED_FILE", "AUDIT_FAILED", "CANCELLED"})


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

    def __init__(self, reason: str, pause: float = 0, may_have_arrived: bool = True, is_busy: bool = False) -> None:
        super().__init__(reason)
        self.pause = pause
        self.may_have_arrived = may_have_arrived
        self.is_busy = is_busy


@dataclasses.dataclass(frozen=True)
class Request:
    """Every server answers it with a JSON object that has `field`, or if that is None, with a stream."""
    method: str
    target: str
    field: str | None
    body: IO[bytes] | None = None
    headers: Mapping[str, str] = dataclasses.field(default_factory=dict)

    def after(self, failure: NoVerdict) -> "Request":
        """Returns its next try, during which no input's function runs if that may have ended this one."""
        if self.body is None or failure.is_busy or not failure.may_have_arrived:
            return self
        return dataclasses.replace(self, headers={**self.headers, "DeltaForge-Whole-Lines": "true"})


class Answer(NamedTuple):
    headers: http.client.HTTPMessage
    json: Row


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

    def send(self, request: Request, into: IO[bytes], patience: float = PROBE_SECONDS) -> Answer:
        """Replaces the content of `into` with the whole answer. A sign of life may take `patience` seconds."""
        connection = self._take_connection(patience)
        delivery = Delivery()
        try:
            with self._watching(connection.sock, delivery, patience):
                answer = self._exchange(connection, request, into, delivery)
        except BaseException as failure:
            connection.close()
            if isinstance(failure, (OSError, http.client.HTTPException)):
                self.close()
                raise NoVerdict(delivery.given_up or repr(failure)) from failure
            raise
        if not answer.will_close:
            self._idle.append(connection)
        return _verdict(request, answer, into)

    def close(self) -> None:
        with contextlib.suppress(IndexError):
            while True:
                self._idle.pop().close()

    def _take_connection(self, patience: float) -> http.client.HTTPConnection:
        with contextlib.suppress(IndexError):
            while _has_ended(connection := self._idle.pop()):
                connection.close()
            return connection
        connection = self._new_connection(patience)
        try:
            connection.connect()
        except OSError as failure:
            reason = SILENT if isinstance(failure, TimeoutError) else f"cannot connect ({failure})"
            raise NoVerdict(reason, may_have_arrived=False) from failure
        connection.sock.settimeout(None)
        # Ends the wait on a connection that a firewall or a restarted machine has forgotten.
        connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        if hasattr(socket, "TCP_KEEPIDLE"):
            connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_SECONDS)
        return connection

    def _new_connection(self, timeout: float) -> http.client.HTTPConnection:
        if self._parts.scheme == "https":
            return http.client.HTTPSConnection(self._parts.netloc, timeout=timeout, context=self._tls)
        return http.client.HTTPConnection(self._parts.netloc, timeout=timeout)

    def _exchange(
        self, connection: http.client.HTTPConnection, request: Request, into: IO[bytes], delivery: Delivery
    ) -> http.client.HTTPResponse:
        headers = {**self._headers, **request.headers, **delivery.header}
        blocks = None
        if request.body is not None:
            headers["Content-Length"] = str(request.body.seek(0, 2))
            request.body.seek(0)
            blocks = _blocks(request.body.read, delivery)
        connection.request(request.method, self._parts.path + request.target, blocks, headers)
        answer = connection.getresponse()

        into.seek(0)
        into.truncate()
        for block in _blocks(answer.read1, delivery):
            into.write(block)
        if answer.length:
            raise http.client.IncompleteRead(b"", answer.length)
        answer.close()
        into.seek(0)
        return answer

    @contextlib.contextmanager
    def _watching(self, link: socket.socket, delivery: Delivery, patience: float) -> Iterator[None]:
        """Breaks the link once the server shows no sign of life, or no longer has the request."""
        done = threading.Event()

        def watch() -> None:
            while not done.wait(PROBE_SECONDS):
                if not self._probe(delivery, patience) and not delivery.is_moving(patience):
                    delivery.given_up = SILENT
                elif delivery.is_lost():
                    delivery.given_up = "the connection was lost, and the server no longer has the request"
                if delivery.given_up and not done.is_set():
                    with contextlib.suppress(OSError):
                        link.shutdown(socket.SHUT_RDWR)

        threading.Thread(target=watch, daemon=True).start()
        try:
            yield
        finally:
            done.set()

    def _probe(self, delivery: Delivery, timeout: float) -> bool:
        with contextlib.closing(self._new_connection(timeout)) as probe:
            try:
                probe.request("GET", self._parts.path + "/healthz", headers=delivery.header)
                with probe.getresponse() as answer:
                    answer.read()
                    delivery.note_probe(answer.headers)
            except (OSError, http.client.HTTPException):
                return False
        return True


def _has_ended(idle: http.client.HTTPConnection) -> bool:
    with selectors.DefaultSelector() as selector:
        selector.register(idle.sock, selectors.EVENT_READ)
        return bool(selector.select(0))


def _blocks(read: Callable[[int], bytes], delivery: Delivery) -> Iterator[bytes]:
    delivery.begin_transfer()
    while block := read(BLOCK_BYTES):
        yield block
        delivery.note_bytes()


def _verdict(request: Request, answer: http.client.HTTPResponse, body: IO[bytes]) -> Answer:
    """Returns or raises only what is shown to be whole, and a server's."""
    if answer.status == 200 and request.field is None:
        # Python takes the end of a connection for the end of the headers, or of a body without a length.
        if "DeltaForge-Version-Id" in answer.headers and (answer.chunked or answer.length == 0):
            return Answer(answer.headers, {})
        raise NoVerdict("an answer without a version's id, or with neither a length nor chunks")
    try:
        json = {**parse(body.read())}
    except (ValueError, TypeError):
        json = {}
    if answer.status == 200 and request.field in json:
        return Answer(answer.headers, json)

    code = str(json.get("code")).upper()
    if answer.status != 200 and code in VERDICTS and "detail" in json:
        raise DeltaForgeError("FORBIDDEN" if answer.status in (401, 403) else code, json["detail"])
    pause = answer.headers.get("Retry-After", "")
    raise NoVerdict(
        json.get("detail", f"an answer of {answer.status} that is cut short, or is not DeltaForge's"),
        min(int(pause), MOST_SECONDS_OF_SILENCE) if pause.isdecimal() else 0, is_busy=answer.status == 429)


class Failover:
    """The servers of one store. A request starts at the one that last answered."""

    def __init__(self, servers: Sequence[Server], retry_seconds: float) -> None:
        self.servers = list(servers)
        self._retry_seconds = retry_seconds

    def send(self, request: Request, into: IO[bytes], was_sent: bool = False, retries: bool = True) -> Answer:
        deadline = 0.0
        outages = 0
        patience = PROBE_SECONDS
        backoff = 0.05
        while True:
            problems = []
            pause = backoff
            servers = self.servers
            was_worked_on = False
            for index, server in enumerate(servers):
                sent = time.monotonic()
                try:
                    answer = server.send(request, into, patience)
                except NoVerdict as failure:
                    problems.append(f"\n  {server.url}: {failure}")
                    pause = max(pause, failure.pause)
                    was_sent |= failure.may_have_arrived
                    request = request.after(failure)
                    # Only a server that showed signs of life can have held the request for so long.
                    was_worked_on |= time.monotonic() - sent > 6 * patience
                except DeltaForgeError as refusal:
                    # Another server may know this token, and have accepted the batch.
                    if refusal.code == "FORBIDDEN" and was_sent and request.method != "GET":
                        raise _unavailable(request, [f"\n  {server.url}: {refusal}"]) from refusal
                    raise
                else:
                    self.servers = servers[index:] + servers[:index]
                    return answer

            if not outages or (was_worked_on and outages < MOST_OUTAGES):
                deadline = time.monotonic() + self._retry_seconds
                outages += 1
            # If all are silent, the client's own link may be slow.
            if all(problem.endswith(SILENT) for problem in problems):
                patience = min(2 * patience, MOST_SECONDS_OF_SILENCE)
            if not retries or time.monotonic() >= deadline:
                raise _unavailable(request, problems)
            time.sleep(pause * random.uniform(1, 1.5))
            backoff = min(2 * backoff, 1.6)


def _unavailable(request: Request, problems: list[str]) -> DeltaForgeError:
    effect = "" if request.method == "GET" else " It may have taken effect, and is safe to repeat under its id."
    return DeltaForgeError(
        "UNAVAILABLE", f"No server could answer {request.method} {request.target[:500]}.{effect}{''.join(problems)}")
