"""The clients that read. They record, and judge nothing."""
import json
import random
import shutil
import subprocess
import time
from collections.abc import Callable
from typing import Any
from urllib.parse import quote

from calls import Calls, Reply
from machines import KEPT_VERSIONS, sh, within
from model import TABLES, digest, site_of
from writers import skewed, url_of

PIN_SECONDS = 120


def digest_of(rows: list[dict[str, Any]]) -> int:
    return digest(tuple(row.values()) for row in rows)


def whole_log(page_before: Callable[[int], Any]) -> list[Any]:
    log: list[Any] = []
    while (before := min((it["input_version"] for it in log), default=2**31)) > 1:
        if not (page := page_before(before)["batches"]):
            break
        log += page
    return log


class Readers:
    def __init__(self, calls: Calls, product: str) -> None:
        self.calls = calls
        self.product = product
        self.newest_version = 0
        self.newest_published = 0
        self._followed: dict[str, tuple[int, str]] = dict.fromkeys(TABLES, (0, ""))
        self._listed: set[int] = set()
        self._jobs: set[str] = set()

    def look_up(self) -> None:
        table = random.choice(TABLES)
        url = url_of(skewed(random.Random()))
        key = site_of(url) if table in ("terms", "ranks") else url
        at_least = self.newest_version if random.random() < 0.3 else None
        bound = f"&at_least={at_least}" if at_least else ""
        reply = self.calls.once("GET", f"/tables/{table}/rows?limit=10000&key={key}{bound}", timeout=4)
        if reply.status == 200:
            answer = reply.json()
            self._saw("rows", reply, answer, table=table, key=key, at_least=at_least, digest=digest_of(answer["rows"]))

    def status(self) -> None:
        reply = self.calls.once("GET", "/status", timeout=4)
        if reply.status == 200:
            self._saw("status", reply, reply.json(), accepted=reply.json()["accepted"])

    def scan(self, table: str) -> None:
        """Reads a whole table, each page from any server."""
        first = reply = self.calls.insist("GET", f"/tables/{table}/rows?limit=3000")
        rows = reply.json()["rows"]
        while after := reply.json()["next"]:
            reply = self.calls.insist("GET", f"/tables/{table}/rows?limit=3000&after={quote(after)}")
            rows += reply.json()["rows"]
        self._saw("rows", first, first.json(), table=table, key=None, count=len(rows), digest=digest_of(rows))

    def follow(self) -> None:
        for table, (version, version_id) in self._followed.items():
            status = self.calls.insist("GET", "/status", timeout=4).json()
            if status["version"] > version:
                start = f"from={version}&from_id={version_id}" if version else "from=0"
                reply = self.calls.insist("GET", f"/tables/{table}/changes?{start}&to={status['version']}")
                changes = [json.loads(line) for line in reply.body.splitlines()]
                came, went = ([it["row"] for it in changes if it["op"] == op] for op in "+-")
                self.calls.note("changes", reply, table=table, first=version, last=status["version"],
                                digest=digest_of(came) - digest_of(went))
                self._followed[table] = status["version"], status["version_id"]

    def list_versions(self) -> None:
        """Also finds out with which parameters each job was deployed."""
        for version in self.calls.insist("GET", "/versions?limit=60").json()["versions"]:
            number, job = version["version"], version["job"]
            if number and job not in self._jobs:
                [about] = self.calls.insist("GET", f"/tables/about/rows?version={number}").json()["rows"]
                self.calls.note("job", job=job, **about)
                self._jobs.add(job)
            if number and number not in self._listed:
                self.calls.note("version", version=number, version_id=version["id"], job=job,
                                input_version=version["input_version"], mode=version["run"].get("mode"),
                                reason=version["run"].get("reason"))
                self._listed.add(number)

    def export(self, version: int) -> None:
        kept = self.calls.insist("GET", f"/inputs/pages/splits/0?version={version}&confirm=true", timeout=120)
        lines = map(json.loads, kept.body.splitlines())
        records = [(it["url"], it["page"].split("-")[0]) for it in lines if not it.get("deleted")]
        self.calls.note("kept", version=version, records=records)

    def pin(self) -> None:
        """Pins a version that is about to expire, and reads it once it would have."""
        version = self.newest_version - KEPT_VERSIONS + 5
        if version < 1:
            return
        pinned = self.calls.insist("POST", f"/versions/{version}/pins?seconds={PIN_SECONDS}", expected=(410,))
        outlived = version + KEPT_VERSIONS + 10
        if pinned.status == 200 and within(PIN_SECONDS - 30, lambda: self.newest_version > outlived):
            reply = self.calls.insist("GET", f"/tables/texts/rows?limit=10000&version={version}", expected=(410,))
            if reply.ended < pinned.began + PIN_SECONDS:
                self.calls.note("pinned", reply, version=version, status=reply.status)
            if reply.status == 200:
                self._saw("rows", reply, reply.json(), table="texts", key=None, at_least=version,
                          digest=digest_of(reply.json()["rows"]))
        # Otherwise the next pin would follow at once, and clean-up would never catch up.
        time.sleep(max(0, pinned.ended + PIN_SECONDS - time.monotonic()))

    def back_up(self) -> None:
        """A fault may fail the command. If it does not, the copy's log and tables are recorded."""
        began = time.monotonic()
        shutil.rmtree("backup", ignore_errors=True)
        try:
            sh(f". ./env; timeout 200 {self.product} backup $DELTAFORGE_STORE backup")
        except (OSError, subprocess.SubprocessError) as failure:
            return self.calls.note("backup failed", answer=str(failure))
        log = whole_log(lambda before: json.loads(
            sh(f"{self.product} batches backup --limit 10000 --before {before} --json")))
        self.calls.note("backup", began=began, batches=sorted((it["input_version"], it["id"]) for it in log))
        head = json.loads(sh(f"{self.product} status backup --json"))
        for table in TABLES:
            rows = [json.loads(line) for line in sh(f"{self.product} get backup {table}").splitlines()]
            self._saw("rows", Reply(200, b"", began, time.monotonic()), head, table=table, key=None,
                      digest=digest_of(rows))

    def take_stock(self, version: int) -> None:
        """Records the whole store, once nobody writes."""
        for table in TABLES:
            self.scan(table)
        self.follow()
        self.list_versions()
        log = whole_log(
            lambda before: self.calls.insist("GET", f"/batches?limit=10000&before={before}", timeout=120).json())
        self.calls.note("log", batches=sorted((it["input_version"], it["id"], it["pending"]) for it in log),
                        quarantines=[it["id"] for it in log if it["kind"] == "quarantine"])
        self.export(version)
        verdict = self.calls.insist("POST", f"/versions/{version}/verifications", timeout=400).json()
        self.calls.note("verified", answer=verdict)
        self.calls.note("failed runs", answer=self.calls.insist("GET", "/failed-runs").json())

    def _saw(self, kind: str, reply: Reply, answer: Any, **facts: Any) -> None:
        self.newest_version = max(self.newest_version, answer["version"])
        self.newest_published = max(self.newest_published, answer["input_version"])
        self.calls.note(kind, reply, **{it: answer[it] for it in ("version", "version_id", "input_version")}, **facts)
