"""Tells whether one try at a request is worth more waiting. A sound one may take any time."""
import http.client
import time
import uuid

MOST_SECONDS_OF_SILENCE = 30
# The answer may still be on its way.
DENIALS_BY_THE_HOLDER = 6
# Behind a load balancer, other processes than the one that holds it are asked too.
DENIALS_BY_ANYONE = 240


class Delivery:
    """The bytes of one try, and what the server says of its id. It follows the Java client's class of this name."""

    def __init__(self) -> None:
        self.header = {"DeltaForge-Request": uuid.uuid4().hex}
        self.given_up: str | None = None
        self._began = self._moved = time.monotonic()
        self._holder: str | None = None
        self._denials: list[str] = []

    def begin_transfer(self) -> None:
        self._began = self._moved = time.monotonic()

    def note_bytes(self) -> None:
        self._moved = time.monotonic()
        self._denials = []

    def is_moving(self, patience: float) -> bool:
        """A link that took long has a queue, whose bytes move unseen. So it gets as long again."""
        return time.monotonic() - self._moved < patience + min(self._moved - self._began, MOST_SECONDS_OF_SILENCE)

    def note_probe(self, headers: http.client.HTTPMessage) -> None:
        process = headers.get("DeltaForge-Process", "").partition(";")[0]
        if headers["DeltaForge-Holds"] == "true":
            self._holder, self._denials = process, []
        elif "DeltaForge-Holds" in headers:
            self._denials.append(process)

    def is_lost(self) -> bool:
        by_the_holder = sum(process == self._holder for process in self._denials)
        return by_the_holder >= DENIALS_BY_THE_HOLDER or len(self._denials) >= DENIALS_BY_ANYONE
