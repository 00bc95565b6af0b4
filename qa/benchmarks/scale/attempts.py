"""The stages that a leader's AttemptLog describes: what their machines did, and why the last were last."""

from collections import Counter, defaultdict
from dataclasses import dataclass
from functools import cached_property
from statistics import median

from tables import Record, percentile

# The parts of an attempt, in order. Those from `cpu` to `off core` alternate, and are its work.
PARTS = ("messages", "queue", "inbox", "cpu", "reads", "file", "off core", "push")
WORK = PARTS[3:7]
# An attempt is unusual if it has so many times the median's bytes or seconds.
UNUSUAL = 1.5


@dataclass
class Attempt:
    """Its times are seconds from the start of its stage. It has no parts unless it finished."""
    task: int
    host: str
    start: float
    end: float
    parts: dict[str, float]
    inbox_bytes: int = 0
    read_bytes: int = 0

    @staticmethod
    def of(row: list[int]) -> "Attempt":
        attempt = Attempt(row[0], str(row[1]), row[2] / 1000, row[3] / 1000, {})
        if len(row) > 4:
            queue, inbox, work, push, attempt.inbox_bytes, cpu, reads, file, attempt.read_bytes = (row + [0] * 4)[4:13]
            # Calls to the store use CPU time too, so they are charged at most the time that is not.
            cpu = min(cpu, work)
            file = min(file, work - cpu)
            reads = min(reads, work - cpu - file)
            messages = max(0, row[3] - row[2] - queue - inbox - work - push)
            millis = (messages, queue, inbox, cpu, reads, file, work - cpu - file - reads, push)
            attempt.parts = {part: each / 1000 for part, each in zip(PARTS, millis)}
        return attempt

    def until(self, moment: float) -> dict[str, float]:
        """Returns the seconds that it had spent on each part by then."""
        left = max(0.0, min(moment, self.end) - self.start)
        if not self.parts:
            return {"lost attempts": left}
        spent = {}
        for together in (("messages",), ("queue",), ("inbox",), WORK, ("push",)):
            whole = sum(self.parts[part] for part in together)
            spent.update({part: self.parts[part] * min(1, left / whole) for part in together if whole})
            left = max(0.0, left - whole)
        return spent


class Stage:
    def __init__(self, line: Record) -> None:
        self.name: str = line["stage"]
        self.runner: str = line["runner"]
        self.began: float = line["began_ms"] / 1000
        self.ended: float = line["ended_ms"] / 1000
        # Spark reports an attempt that it has killed late, with the next stage.
        attempts = [attempt for attempt in map(Attempt.of, line["attempts"]) if attempt.start >= 0]
        self.winners = sorted((it for it in attempts if it.parts), key=lambda it: it.end)
        # The tasks of a shuffle's first hop have no times, and all end before the stage's own begin.
        hop_end = min((it.start for it in self.winners), default=0) if self.runner == "spark" else -1
        self.attempts = [it for it in attempts if it.parts or it.end > hop_end]
        self.hop_s = sum(it.end - it.start for it in attempts if not it.parts and it.end <= hop_end)

    @cached_property
    def last_by_host(self) -> list[Attempt]:
        return sorted({it.host: it for it in self.winners}.values(), key=lambda it: it.end)

    def finished(self, share: float) -> float:
        """Returns the seconds until that share of its machines had ended their last task."""
        return percentile((it.end for it in self.last_by_host), share)

    def shares(self) -> dict[str, float]:
        """Returns what its machines' task threads did until 90% of them had finished, as shares of that time."""
        moment = max(0.001, self.finished(0.9))
        spent: dict[str, float] = defaultdict(float, inbox=self.hop_s)
        for attempt in self.attempts:
            for part, seconds in attempt.until(moment).items():
                spent[part] += seconds
        whole = max(sum(spent.values()), moment * len(self.last_by_host))
        spent["no task"] = whole - sum(spent.values())
        return {part: seconds / whole for part, seconds in spent.items()}

    @cached_property
    def typical(self) -> Attempt:
        def middle(field: str) -> float:
            return float(median(getattr(it, field) for it in self.winners))

        parts = {part: median(it.parts[part] for it in self.winners) for part in PARTS}
        took = median(it.end - it.start for it in self.winners)
        return Attempt(-1, "", middle("start"), middle("start") + took, parts, int(middle("inbox_bytes")),
                       int(middle("read_bytes")))

    def cause(self, winner: Attempt) -> str:
        """Returns what made an attempt end later than a typical one."""
        earlier = [it for it in self.attempts if it.task == winner.task and it.start < winner.start]
        if earlier:
            return "hedged" if any(it.end > winner.start + 0.002 for it in earlier) else "retried"
        typical = self.typical
        excess = {part: winner.parts[part] - typical.parts[part] for part in PARTS}
        if winner.end - winner.start < UNUSUAL * (typical.end - typical.start):
            excess["late start"] = winner.start - typical.start
        part = max(excess, key=lambda it: excess[it])
        has_more = winner.inbox_bytes + winner.read_bytes > UNUSUAL * (typical.inbox_bytes + typical.read_bytes)
        if has_more and part in WORK:
            return "more work"
        return "slow core" if part == "cpu" else part

    def tail(self) -> Counter[str]:
        """Counts the causes among the last tenth of its machines."""
        return Counter(map(self.cause, self.last_by_host[int(0.9 * len(self.last_by_host)):]))
