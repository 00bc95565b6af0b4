#!/usr/bin/env python3
"""The operator refuses a file's change with --skip-changed. A later --reload ("everything again but skipped files")
publishes it without a word, though --replay would ask. The control has no reload."""
from common import broken, verdict
from fix456_lib import Case


def outcome(name, *flags):
    c = Case(name)
    c.put("1.jsonl", k=1)
    c.take()
    c.put("1.jsonl", k=666, junk=1)
    c.take("--skip-changed")
    c.sync(*flags)
    return c.published()


(found := outcome("control")) == dict(k=1) or broken("the control", found)
found = outcome("reloaded", "--reload")
verdict(found != dict(k=1), f"published {found}")
