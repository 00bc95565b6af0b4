# The demo's next steps named a missing command

**Found by** an independent trial by a web-search engineer.

**How it showed.** Run from the `PATH`, the demo printed commands with `./deltaforge`.

**Cause.** The name was fixed.

**Fix.** The script passes the name by which it was called, unless the `PATH` finds it.

**Test.** `qa/defects/clients/the-demos-next-steps-do-not-run-from-the-path.py`.

**Cost.** None.
