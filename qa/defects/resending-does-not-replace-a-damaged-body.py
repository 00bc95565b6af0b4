#!/usr/bin/env python3
"""One bit flips in a kept record's body. The producer then sends every record again, as a snapshot, which is
accepted. The store drops those sound copies as unchanged. So a record of a batch that it has just confirmed cannot
be read, and every full run, `verify` and `backup` still fails. The controls are the same without the flip, and the
same flip with records that were edited. About 40 s."""
import glob
import json
import os
from common import attempt, broken, build, df, verdict, write
import journal_leads_lib  # noqa: F401

jar = build(
    "Docs",
    """public record Doc(long id, String text) {}
  public record Length(long id, long letters) {}
  public void define(Pipeline p) {
    p.output("lengths", p.input(Input.of("docs", Doc.class, "id")).map(Length.class, it -> new Length(it.id(), it.text().length())), "id");
  }""",  # noqa: E501
)
texts = [os.urandom(20_000).hex() for _ in range(20)]


def is_whole_after_resending(store, flips, edit=lambda text: text):
    df("init", store, "--pipeline", "Docs", "--jar", jar, "--partitions", "1")
    df("submit", store, write("first.jsonl", (dict(id=i, text=it) for i, it in enumerate(texts))))
    df("run", store)
    if flips:
        path = max(glob.glob(f"{store}/input/*/*"), key=os.path.getsize)
        content = bytearray(open(path, "rb").read())
        content[len(content) // 2] ^= 1
        with open(path, "r+b") as out:
            out.write(content)
        # Both have now met the damage, and could have noted it.
        if not attempt("verify", store).returncode or not attempt("run", store, "--mode", "full").returncode:
            broken("the flip damaged nothing")
    sent = [dict(id=i, text=edit(it)) for i, it in enumerate(texts)]
    if (submitted := attempt("submit", store, write("again.jsonl", sent), "--snapshot")).returncode:
        print(f"{store}: refused:", submitted.stderr)
        return flips and "damaged" in submitted.stderr
    ran = attempt("run", store, "--mode", "full")
    if ran.returncode:
        print(f"{store}: the full run fails:", *ran.stderr.splitlines()[-2:])
        print(f"{store}: a plain run:", attempt("run", store).stdout.split("\n")[0])
    exported = attempt("export", store, "--input", "docs", "--out", f"{store}-out")
    kept = [json.loads(line) for path in glob.glob(f"{store}-out/docs/*") for line in open(path)]
    print(f"{store}: the export exits with {exported.returncode}, and has {len(kept)} records")
    return sorted(kept, key=lambda it: it["id"]) == sent


if not is_whole_after_resending("sound", False) or not is_whole_after_resending("edited", True, str.upper):
    broken("a control failed")
whole = is_whole_after_resending("store", True)
verdict(
    not whole,
    (
        "the resent records can be read"
        if whole
        else "a snapshot was accepted and published, but one of its records cannot be read"
    ),
)
