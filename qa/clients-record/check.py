"""Holds a record against the promises. Usage: check.py RECORD"""
import bisect
import itertools
import json
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import model
from calls import PASSING

Event = dict[str, Any]


def highest_before(events: Iterable[Event], field: str) -> Callable[[Event], int]:
    """Returns the highest value that any client had been told before a request began."""
    told = sorted((it["ended"], it[field]) for it in events)
    highest = [0]
    for _, value in told:
        highest.append(max(highest[-1], value))
    return lambda event: highest[bisect.bisect_left(told, (event["began"], 0))]


class Check:
    def __init__(self, record: str, without_batch: str | None = None, since: int = 0) -> None:
        """`without_batch` hides a batch from the model, to show that the check can fail.
        The contents of versions before `since` are not compared."""
        self.events: dict[str, list[Event]] = defaultdict(list)
        with open(record) as lines:
            for event in map(json.loads, lines):
                self.events[event["kind"]].append(event)
        self.checked: Counter[str] = Counter()
        self.breaches: dict[str, list[object]] = defaultdict(list)
        self.batches = {it["id"]: it for it in self.events["batch"]}
        self.versions = {it["version"]: it for it in self.events["version"]}
        self.jobs = {it["job"]: (it["top"], it["prefix"]) for it in self.events["job"]}
        self.log = self.events["log"][-1]["batches"]
        for batch in self.events["log"][-1]["quarantines"]:
            self.batches.setdefault(batch, {"does": "quarantine of poison"})
        self.refused_redactions = {it["id"]: it for it in self.events["refused"]
                                   if self.batches[it["id"]]["does"] == "exact" and it["status"] == 400}
        self.without_batch, self.since = without_batch, since
        for part in (self._batches, self._order, self._contents, self._redactions, self._service, self._deployments,
                     self._upkeep):
            part()

    def report(self) -> str:
        counts = {kind: len(self.events[kind]) for kind in (
            "version", "fault", "stall", "deployed", "restaged", "pinned", "backup", "backup failed", "cancelled run",
            "failure")}
        counts |= Counter(self.batches[batch]["does"] for _, batch, _ in self.log)
        counts["noise"] = sum(it["noise"] for it in self.events["accepted"])
        lines = [json.dumps(counts)]
        for promise, count in sorted(self.checked.items()):
            broken = self.breaches.get(promise, [])
            lines.append(f"{'BROKEN ' + str(len(broken)) if broken else 'held':>12} of {count:<7} {promise}")
            lines += [f"    {str(it)[:1200]}" for it in broken[:3]]
        return "\n".join(lines)

    def _hold(self, promise: str, holds: object, evidence: object = None) -> None:
        self.checked[promise] += 1
        if not holds:
            self.breaches[promise].append(evidence)

    def _batches(self) -> None:
        places = {batch: number for number, batch, _ in self.log}
        for expected, (number, batch, is_pending) in enumerate(self.log, 1):
            self._hold("the log has each batch once, without gaps", number == expected == places[batch], batch)
            self._hold("every batch gets published", not is_pending, batch)
        firsts = Counter(it["id"] for it in self.events["accepted"] if not it["duplicate"])
        for it in self.events["accepted"]:
            self._hold("an accepted batch keeps its place", places.get(it["id"]) == it["input_version"], it)
            self._hold("only one copy of a batch is new", firsts[it["id"]] <= 1, it)
            if self.batches[it["id"]]["does"] == "exact":
                self._hold("no exact line counts as noise", not it["noise"], it)
        for it in self.events["refused"]:
            self._hold("a refused batch never counts", it["status"] in PASSING or it["id"] not in places, it)
        for batch, it in self.batches.items():
            is_refused = it["does"] == "bad" or batch in self.refused_redactions
            self._hold("just the bad batches and late redactions are refused", is_refused == (batch not in places),
                       batch)
        for it in self.events["reused"]:
            self._hold("an id takes no other lines, even if they differ only in noise", it["status"] == 409, it)

    def _order(self) -> None:
        reads = self.events["rows"] + self.events["status"]
        newest = highest_before(reads + self.events["run"], "version")
        accepted = highest_before(self.events["accepted"], "input_version")
        for it in reads:
            listed = self.versions.get(it["version"], {})
            self._hold("a number names one version everywhere",
                       all(it[name] == listed.get(name) for name in ("version_id", "input_version")), it)
            self._hold("versions never go backwards", it["version"] >= (it.get("at_least") or newest(it)), it)
        for (_, before), (_, after) in itertools.pairwise(sorted(self.versions.items())):
            self._hold("versions never go backwards", before["input_version"] <= after["input_version"], after)
        for it in self.events["status"]:
            self._hold("a status counts all earlier batches", it["accepted"] >= accepted(it), it)
        for it in self.events["run"]:
            self._hold("a run publishes all earlier batches", it["input_version"] >= accepted(it), it)

    def _inputs(self, after_batch: Callable[[int, model.Input], None] = lambda place, records: None
                ) -> Iterator[tuple[int, model.Input]]:
        """Plays the log, and yields each version's number with its input."""
        targets = {it["to"] for it in self.batches.values() if it["does"] == "rollback"}
        saved: dict[int, model.Input] = {}
        records: model.Input = {}
        played = 0
        for number, version in sorted(self.versions.items()):
            for place, name, _ in self.log[played:version["input_version"]]:
                batch = self.batches[name]
                if batch["does"] == "rollback":
                    records = dict(saved[batch["to"]])
                elif batch["does"] == "quarantine":
                    records[batch["url"]] = records[batch["url"]]._replace(is_quarantined=True)
                elif name != self.without_batch:
                    model.apply(records, batch.get("lines", []), place if batch["does"] == "exact" else 0)
                after_batch(place, records)
            played = version["input_version"]
            if number in targets:
                saved[number] = dict(records)
            yield number, records

    def _contents(self) -> None:
        reads, ends = defaultdict(list), defaultdict(set)
        for it in self.events["rows"]:
            reads[it["version"]].append(it)
        changes = [it for it in self.events["changes"] if it["last"] >= self.since]
        for it in changes:
            ends[it["first"]].add(it["table"])
            ends[it["last"]].add(it["table"])
        digests = {(0, table): 0 for table in model.TABLES}
        kept = {it["version"]: it["records"] for it in self.events["kept"]}
        sent = defaultdict(list)
        for place, name, _ in self.log:
            for url, _, content, token in self.batches[name].get("lines", []):
                sent[url, f"{content}|{token}"].append(place)

        for number, records in self._inputs():
            if number < self.since and not ends[number]:
                continue
            tables = model.tables(records, *self.jobs[self.versions[number]["job"]])
            digests |= {(number, table): model.digest(tables[table]) for table in ends[number]}
            for it in reads[number]:
                rows = [row for row in tables[it["table"]] if it["key"] in (None, row[0])]
                what = "a key's rows equal" if it["key"] else "a whole table equals"
                self._hold(f"{what} a rerun over all that was sent", model.digest(rows) == it["digest"], it)
            if number in kept:
                self._kept(kept[number], records, sent, self.versions[number]["input_version"])
        for it in changes:
            difference = digests[it["last"], it["table"]] - digests[it["first"], it["table"]]
            self._hold("changes lead from one version to another", difference == it["digest"], it)

    def _kept(self, kept: list[list[str]], records: model.Input, sent: dict[tuple[str, str], list[int]],
              input_version: int) -> None:
        """`sent` has the places in the log of each line."""
        live = model.live(records)
        self._hold("the store keeps each live key once", sorted(url for url, _ in kept) == sorted(live))
        for url, page in kept:
            places = [it for it in sent[url, page] if it <= input_version]
            self._hold("a kept record was sent, and differs from the last only in noise",
                       places and page.rsplit("|", 1)[0] == live.get(url), (url, page))
            self._hold("no kept record is one that was deleted or undone",
                       url in live and int(page.rsplit("|", 1)[1]) in records[url].tokens, (url, page, input_version))
            if places and url in live and records[url].redacted_in:
                self._hold("no kept record is older than an exact line", places[-1] >= records[url].redacted_in,
                           (url, page, input_version))

    def _redactions(self) -> None:
        """A refusal needs a line that would lose at some place in the log where the batch could have come."""
        accepted = highest_before(self.events["accepted"], "input_version")
        exact = {place: self.batches[name] for place, name, _ in self.log if self.batches[name]["does"] == "exact"}
        unexplained = {}
        for name, refusal in self.refused_redactions.items():
            later = [place for place, other, _ in self.log if self.batches[other].get("ended", 0) > refusal["ended"]]
            first = accepted({"began": self.batches[name]["ended"]})
            unexplained[name] = range(first, min(later, default=len(self.log) + 1))

        def judge(place: int, records: model.Input) -> None:
            for name, places in list(unexplained.items()):
                if place in places and model.losing(records, self.batches[name]["lines"]):
                    del unexplained[name]
            if batch := exact.get(place + 1):
                lost = [it for it in model.losing(records, batch["lines"]) if it[2] != records[it[0]].content]
                self._hold("an accepted exact line does not lose to another record", not lost, (batch["id"], lost))
        for _ in self._inputs(judge):
            pass
        for name, refusal in self.refused_redactions.items():
            self._hold("an exact batch is refused only if a line would lose",
                       name not in unexplained and "later line or fetch" in refusal["answer"], refusal)
        self._hold("dated exact lines are accepted", any(it["lines"][0][1] is not None for it in exact.values()))

    def _service(self) -> None:
        for it in self.events["failure"]:
            self._hold("a sound request is never called wrong", it["status"] in PASSING, it)
        for it in self.events["fault"]:
            self._hold("versions go on during a fault", it["goes_on"], it)
            self._hold("the cluster heals by itself", it["heals"], it)
        self._hold("no client is left without an answer", not self.events["gave up"], self.events["gave up"])
        self._hold("verify agrees", self.events["verified"][-1]["answer"].get("ok"), self.events["verified"])
        self._hold("noise is ignored", any(it["noise"] for it in self.events["accepted"]))

    def _deployments(self) -> None:
        published = [self.jobs[it["job"]] for _, it in sorted(self.versions.items())]
        deployed = [(it["top"], it["prefix"]) for it in self.events["deploying"]]
        self._hold("jobs publish in the order of their deployments",
                   [job for job, _ in itertools.groupby(published)] == deployed, deployed)
        for it in self.events["deployed"]:
            self._hold("a deployment goes live", it["is_live"], it)
            self._hold("another function of the input needs consent", it["is_asked"] or not it["rereads"], it)

    def _upkeep(self) -> None:
        accepted = highest_before(self.events["accepted"], "input_version")
        for it in self.events["backup"]:
            count = max(len(it["batches"]), accepted(it))
            self._hold("a backup has all earlier batches, in their places",
                       it["batches"] == [entry[:2] for entry in self.log[:count]], it["began"])
        for it in self.events["pinned"]:
            self._hold("a pinned version outlasts clean-up", it["status"] == 200, it)
        for it in self.events["cancelled"]:
            met_a_fault = any(fault["began"] < it["ended"] and it["began"] < fault["ended"]
                              for fault in self.events["fault"] if fault["name"] != "calm")
            self._hold("only a fault keeps cancelled work from stopping",
                       not it["refusal"] or met_a_fault and "has not stopped" in it["refusal"], it)
            self._hold("cancel stops what it reports", "verify" not in it["what"] or not it["verdict"], it)
            self._hold("verify agrees", not it["verdict"] or it["verdict"]["ok"], it)


def main(record: str) -> int:
    check = Check(record)
    print(check.report())
    # A small batch may be all noise, and a later one may undo it. This one is large, and ends a version that was read.
    ends = [(it["last"], check.log[check.versions[it["last"]]["input_version"] - 1][1])
            for it in check.events["changes"]]
    since, hidden = next(it for it in reversed(ends) if len(check.batches[it[1]].get("lines", [])) >= 150)
    noticed = sum(map(len, Check(record, hidden, since).breaches.values())) - sum(map(len, check.breaches.values()))
    print(f"With one batch hidden from the model, {noticed} more checks fail.")
    return 1 if check.breaches or noticed <= 0 else 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
