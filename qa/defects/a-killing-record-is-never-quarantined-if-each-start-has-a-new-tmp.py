#!/usr/bin/env python3
"""One record gets its process killed, as by the kernel for lack of memory. With `--on-poison quarantine`, the fifth
process quarantines it. But the notes that lead there lie in the temporary folder. If each start gets a new one, as
in a new container or under systemd's PrivateTmp, every process dies."""
import os
from common import WORK, attempt, broken, build, df, verdict
from documented_limits_lib import items

JAR = build(
    "Kills",
    """record Item(String id, long n) {}
  static Item read(Item it) { try { if (it.n() < 0) dev.deltaforge.guard.Outside.start("sh", "-c", "kill -9 $PPID").waitFor(); return it; }
    catch (Exception e) { throw new IllegalStateException(e); } }
  public void define(Pipeline p) { p.output("out", p.input(Input.of("in", Item.class, "id")).map(Item.class, Kills::read), "id"); }""",  # noqa: E501
)


def exit_codes(store, is_fresh):
    df("init", store, "--pipeline", "Kills", "--jar", JAR)
    df("submit", store, items("a.jsonl", tea=1, milk=2, jam=3, bad=-1))
    codes = []
    while len(codes) < 10 and 0 not in codes:
        folder = f"{WORK}/tmp-{store}-{len(codes) * is_fresh}"
        os.makedirs(folder, exist_ok=True)
        options = os.environ["DELTAFORGE_JAVA_OPTS"] + f" -Djava.io.tmpdir={folder}"
        codes.append(
            attempt(
                "run", store, "--on-poison", "quarantine", env=dict(os.environ, DELTAFORGE_JAVA_OPTS=options)
            ).returncode
        )
    print(store, codes)
    return codes


control = exit_codes("control", False)
if control[0] == 0 or control[-1]:
    broken("the control")
codes = exit_codes("fresh", True)
verdict(codes[-1], f"with a new temporary folder each time, the runs exit with {codes}")
