"""Requests, and the record of what was sent and what came back."""
import http.client
import json
import random
import threading
import time
from typing import Any, NamedTuple

from machines import SERVERS

PASSING = (0, 429, 503)


class Reply(NamedTuple):
    """The status is 0 if no whole answer came."""
    status: int
    body: bytes
    began: float
    ended: float

    def json(self) -> Any:
        return json.loads(self.body)


class Calls:
    """Thread-safe."""

    def __init__(self, token: str, record: str) -> None:
        self._token = token
        self._out = open(record, "w", buffering=1)
        self._lock = threading.Lock()

    def note(self, kind: str, reply: Reply | None = None, **facts: Any) -> None:
        times = {"began": reply.began, "ended": reply.ended} if reply else {"ended": time.monotonic()}
        with self._lock:
            print(json.dumps({"kind": kind, **times, **facts}), file=self._out)

    def once(self, method: str, path: str, body: bytes = b"", *, to: str | None = None, timeout: float = 10,
             headers: dict[str, str] | None = None, expected: tuple[int, ...] = ()) -> Reply:
        """Records any failure but those `expected`, which are the caller's to record."""
        to = to or random.choice(SERVERS)
        began = time.monotonic()
        connection = http.client.HTTPConnection(to, timeout=timeout)
        try:
            connection.request(method, "/v1" + path, body,
                               {"Authorization": f"Bearer {self._token}", **(headers or {})})
            response = connection.getresponse()
            status, answer = response.status, response.read()
        except (OSError, http.client.HTTPException) as failure:
            status, answer = 0, repr(failure).encode()
        finally:
            connection.close()
        reply = Reply(status, answer, began, time.monotonic())
        if status not in (200, *expected):
            self.note("failure", reply, status=status, request=f"{method} {to} {path}", answer=answer[:900].decode())
            time.sleep(0.3)
        return reply

    def insist(self, method: str, path: str, body: bytes = b"", *, to: str | None = None, **options: Any) -> Reply:
        """Tries `to`, and then the servers, until one gives a verdict or ten minutes are over."""
        deadline = time.monotonic() + 600
        while True:
            reply = self.once(method, path, body, to=to, **options)
            if reply.status not in PASSING or time.monotonic() > deadline:
                return reply
            to = None
