"""The clients that change the store. They record, and judge nothing."""
import itertools
import json
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from calls import Calls, Reply
from machines import sh, within

PAGES = 4000
SITES = 60
DEPLOYMENTS = [(3, ""), (5, ""), (5, "x"), (2, "x"), (4, "y")]


class Line(NamedTuple):
    url: str
    at: int | None
    content: str | None
    token: int

    def json(self) -> str:
        if self.content is None:
            return json.dumps({"url": self.url, "at": self.at, "deleted": True})
        noise = f"{self.token}-{random.Random(self.token).randbytes(900).hex()}"
        return json.dumps({"url": self.url, "at": self.at, "page": f"{self.content}|{noise}"})


def url_of(page: int) -> str:
    """Two pages in five are of the first site."""
    return f"s{0 if page % 5 < 2 else int(SITES ** (page * 0.618 % 1))}/{page}"


def skewed(dice: random.Random) -> int:
    return int(PAGES ** dice.random()) if dice.random() < 0.5 else dice.randrange(PAGES)


def body_of(lines: list[Line]) -> bytes:
    return "".join(line.json() + "\n" for line in lines).encode()


class Writers:
    def __init__(self, calls: Calls, product: str, seed: int) -> None:
        self.calls = calls
        self.product = product
        self.dice = random.Random(seed)
        self.newest_accepted = 0
        self._ids = itertools.count(1)
        self._redactions = itertools.count()
        self._refused: set[str] = set()
        self._last: dict[str, Line] = {}
        self._takers: list[str] = []
        self._prefix = DEPLOYMENTS[0][1]
        self._deployments = itertools.cycle(DEPLOYMENTS[1:] + DEPLOYMENTS[:1])

    def fetch(self, url: str) -> Line:
        """Most fetches differ only in noise. Order values are coarse, so the log decides ties, and some are late."""
        dice, last = self.dice, self._last.get(url)
        at = int(time.monotonic() / 5) - (dice.randrange(1, 6) if dice.random() < 0.1 else 0)
        chance = dice.random()
        if last and chance < 0.03:
            return Line(url, at, None, 0)
        if last and chance < 0.2:
            return last._replace(at=at)
        words = " ".join(f"w{int(300 ** dice.random())}" for _ in range(dice.randrange(8)))
        links = " ".join(url_of(skewed(dice)) for _ in range(dice.randrange(6)))
        content = last.content if last and chance < 0.88 else f"{words}|{links}"
        self._last[url] = Line(url, at, content, dice.getrandbits(60))
        return self._last[url]

    def some(self, count: int) -> list[Line]:
        return [self.fetch(url_of(skewed(self.dice))) for _ in range(count)]

    def load_all(self) -> None:
        self.submit([self.fetch(url_of(page)) for page in range(PAGES)])

    def find_takers(self) -> None:
        reply = self.calls.once("GET", "/ingest")
        if reply.status == 200:
            self._takers = [url.removeprefix("http://") for url in reply.json()["urls"]]

    def submit(self, lines: list[Line], does: str = "lines") -> str:
        """One batch in five goes to two processes at once."""
        batch = self._announce(does, lines=lines)
        body, headers = body_of(lines), {"DeltaForge-Exact": "true"} if does == "exact" else {}

        def put() -> None:
            self._answered(batch, self.calls.insist("PUT", f"/inputs/pages/batches/{batch}", body, to=self._taker(),
                                                    headers=headers, expected=(400,) if does == "exact" else ()))
        twin = threading.Thread(target=put if self.dice.random() < 0.2 else None)
        twin.start()
        put()
        twin.join()
        return batch

    def redact(self) -> None:
        """Sends dated exact lines, by turns with and without late ones. If they are refused, it drops their dates."""
        lines = self.some(150)
        if next(self._redactions) % 2:
            lines = [it._replace(at=int(time.monotonic() / 5)) for it in lines]
        if self.submit(lines, "exact") in self._refused:
            self.submit([it._replace(at=None) for it in lines], "exact")

    def submit_staged(self) -> None:
        """Rivals change its keys between the reading of its files and their acceptance."""
        files = [self.some(80), self.some(80)]
        batch = self._announce("lines", lines=files[0] + files[1])
        for is_first in (True, False, False):
            headers = {"DeltaForge-Batch": batch, "DeltaForge-Resendable": str(is_first).lower()}
            staged = [self.calls.insist("POST", "/inputs/pages/files", body_of(it), to=self._taker(), headers=headers)
                      for it in files]
            time.sleep(4 * is_first)
            receipts = json.dumps({"receipts": [it.json()["receipt"] for it in staged]}).encode()
            reply = self.calls.insist("POST", f"/inputs/pages/batches/{batch}", receipts, expected=(410,))
            if reply.status != 410:
                return self._answered(batch, reply)
            self.calls.note("restaged", reply, id=batch)

    def misbehave(self) -> None:
        """Sends a bad line after good ones, and other lines under a used id."""
        bad = self._announce("bad")
        self._answered(bad, self.calls.insist("PUT", f"/inputs/pages/batches/{bad}", body_of(self.some(60)) + b"{\n",
                                              to=self._taker(), expected=(400,)))
        lines = [self.fetch(url_of(page)) for page in self.dice.sample(range(PAGES), 100)]
        used = self.submit(lines)
        other = body_of([it._replace(token=it.token + 1) for it in lines])
        reply = self.calls.insist("PUT", f"/inputs/pages/batches/{used}", other, to=self._taker(), expected=(409,))
        self.calls.note("reused", reply, id=used, status=reply.status)

    def poison(self) -> None:
        """Sends a page on which a map throws, and may replace it while the run is about to quarantine it."""
        url = f"poisoned/{self.dice.randrange(4)}"
        for content in "poison|", self.dice.choice(("poison|", "sound|")):
            self.submit([*self.some(120), Line(url, int(time.monotonic()), content, self.dice.getrandbits(60))])
            time.sleep(2 * self.dice.random())

    def repair(self) -> None:
        """Quarantines a key that nobody else writes, ends that with noise, and sometimes rolls all back."""
        url = f"own/{self.dice.randrange(4)}"

        def refetch() -> None:
            self.submit([*self.some(120), Line(url, int(time.monotonic()), "own|", self.dice.getrandbits(60))])
        refetch()
        before = self.run()
        batch = self._announce("quarantine", url=url)
        self._answered(batch, self.calls.insist("PUT", f"/inputs/pages/quarantines/{batch}?key={url}"))
        if self.dice.random() < 0.5:
            self.run()
        refetch()
        if self.dice.random() < 0.4:
            batch = self._announce("rollback", to=before)
            self._answered(batch, self.calls.insist("PUT", f"/rollbacks/{batch}?to={before}&confirm=true"))

    def run(self, mode: str = "auto") -> int:
        reply = self.calls.insist("POST", f"/runs?mode={mode}", timeout=120, expected=(409,))
        answer = reply.json()
        if answer.get("code") == "CANCELLED":
            self.calls.note("cancelled run", reply)
            return self.run(mode)
        self.calls.note("run", reply, version=answer["version"], input_version=answer["input_version"])
        return int(answer["version"])

    def cancel(self, version: int) -> None:
        """Cancels a verification, and whatever run is under way."""
        with ThreadPoolExecutor(1) as pool:
            verifying = pool.submit(
                self.calls.once, "POST", f"/versions/{version}/verifications", timeout=120, expected=(409,))
            time.sleep(3 * self.dice.random())
            reply = self.calls.once("POST", "/cancellations", timeout=60, expected=(409,))
        verdict = verifying.result()
        self.calls.note("cancelled", reply, what=reply.json()["cancelled"] if reply.status == 200 else [],
                        refusal=reply.body.decode() if reply.status == 409 else None,
                        verdict=verdict.json() if verdict.status == 200 else None)

    def deploy(self) -> None:
        """Changes the ranking or the input's function, consents only if asked to, and waits until that is live."""
        top, prefix = next(self._deployments)
        self.calls.note("deploying", top=top, prefix=prefix)
        is_asked = False

        def is_deployed() -> bool:
            nonlocal is_asked
            try:
                sh(f". ./env; timeout 150 {self.product} deploy $DELTAFORGE_STORE --jar crawl.jar --pipeline Crawl "
                   f"--param top={top} --param prefix={prefix} {'--reread pages' * is_asked}")
                return True
            except (OSError, subprocess.SubprocessError) as failure:
                self.calls.note("deploy failed", answer=str(failure))
                is_asked |= "--reread" in str(failure)
                return False

        def is_live() -> bool:
            reply = self.calls.once("GET", "/tables/about/rows")
            return reply.status == 200 and reply.json()["rows"] == [{"top": top, "prefix": prefix}]
        self.calls.note("deployed", is_live=within(600, is_deployed) and within(600, is_live),
                        rereads=prefix != self._prefix, is_asked=is_asked)
        self._prefix = prefix

    def _taker(self) -> str | None:
        return self.dice.choice(self._takers) if self._takers and self.dice.random() < 0.85 else None

    def _announce(self, does: str, **facts: object) -> str:
        batch = f"b{next(self._ids)}"
        self.calls.note("batch", None, id=batch, does=does, **facts)
        return batch

    def _answered(self, batch: str, reply: Reply) -> None:
        if reply.status != 200:
            self._refused.add(batch)
            return self.calls.note("refused", reply, id=batch, status=reply.status, answer=reply.body[:900].decode())
        answer = reply.json()
        self.newest_accepted = max(self.newest_accepted, answer["input_version"])
        self.calls.note("accepted", reply, id=batch, input_version=answer["input_version"],
                        duplicate=answer["duplicate"], noise=answer.get("noise", 0))
