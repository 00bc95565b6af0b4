"""Records clients while machines fail. Usage, inside `isolated`: record.py DELTAFORGE hdfs|s3 SEED [FAULT...]"""
import os
import random
import sys
import threading
import time
import traceback
from collections.abc import Callable

from calls import Calls
from faults import NAMES, Faults
from machines import Cluster, dump_threads, sh, within
from model import TABLES
from readers import Readers
from writers import DEPLOYMENTS, Writers

LEAST_SECONDS_OF_A_FAULT = 25
# The clients never have so many under way, so the last of them was sent during the fault.
MORE_BATCHES = 12


class Load:
    def __init__(self, calls: Calls, writers: Writers, readers: Readers) -> None:
        self._calls = calls
        self._is_over = threading.Event()
        clients: list[tuple[Callable[[], object], float]] = [
            *[(lambda: writers.submit(writers.some(150)), 1)] * 3,
            (lambda: writers.submit(writers.some(3)), 0.7),
            (writers.redact, 5),
            (writers.submit_staged, 2),
            (writers.poison, 20),
            (lambda: writers.cancel(readers.newest_version), 45),
            (writers.misbehave, 10),
            (writers.repair, 10),
            (writers.deploy, 70),
            (lambda: writers.run("full"), 150),
            (writers.find_takers, 2),
            *[(readers.look_up, 0.05)] * 4,
            (readers.status, 0.1),
            (lambda: readers.scan(random.choice(TABLES)), 5),
            (readers.follow, 3),
            (lambda: readers.export(readers.newest_version), 30),
            (readers.pin, 30),
            (readers.back_up, 100),
            (readers.list_versions, 3)]
        self._threads = [threading.Thread(target=self._repeat, args=client, daemon=True) for client in clients]
        for thread in self._threads:
            thread.start()

    def stop(self) -> None:
        self._is_over.set()
        for thread in self._threads:
            thread.join()

    def _repeat(self, step: Callable[[], object], pause: float) -> None:
        while not self._is_over.wait(pause):
            try:
                step()
            except Exception:
                self._calls.note("gave up", why=traceback.format_exc())


def publishes(calls: Calls, readers: Readers, input_version: int) -> bool:
    """Waits for five minutes. After the second and the fifth, it leaves what may explain a stall."""
    for seconds in 120, 180:
        if within(seconds, lambda: readers.newest_published > input_version, 0.1):
            return True
        dump_threads()
        calls.note("stall", activity=calls.once("GET", "/activity", timeout=2).body.decode())
    return False


def main(product: str, storage: str, seed: str, *names: str) -> None:
    sh(f"""javac -cp '{os.path.dirname(product)}/lib/core/*' -d classes {os.path.dirname(__file__)}/Crawl.java
        jar cf crawl.jar -C classes .""")
    top, prefix = DEPLOYMENTS[0]
    cluster = Cluster(product, storage == "s3",
                      f"--pipeline Crawl --jar crawl.jar --param top={top} --param prefix={prefix}")
    calls = Calls(cluster.token, "record.jsonl")
    calls.note("deploying", top=top, prefix=prefix)
    writers, readers = Writers(calls, product, int(seed)), Readers(calls, product)
    writers.load_all()
    writers.run()
    load = Load(calls, writers, readers)

    faults = Faults(cluster, int(seed))
    for name in names or [it for it in NAMES if ("bucket" if storage == "hdfs" else "namenode") not in it]:
        strike, struck = getattr(faults, name)(), time.monotonic()
        victims, began, accepted = next(strike), time.monotonic(), writers.newest_accepted
        goes_on = publishes(calls, readers, accepted + MORE_BATCHES)
        took = round(time.monotonic() - began, 1)
        time.sleep(max(0, LEAST_SECONDS_OF_A_FAULT - took))
        next(strike, None)
        time.sleep(5)
        heals = cluster.becomes_healthy()
        calls.note("fault", name=name, victims=victims, began=struck, goes_on=goes_on, heals=heals)
        print(f"{storage} {name} {victims}: {MORE_BATCHES} more batches",
              f"{'took' if goes_on else 'DID NOT COME in'} {took} s;",
              "healthy" if heals else f"NOT HEALTHY {cluster.status()['problems']}",
              f"after {time.monotonic() - began:.0f} s", file=sys.stderr)
        if not heals:
            break
    load.stop()
    readers.take_stock(writers.run())


if __name__ == "__main__":
    main(*sys.argv[1:])
