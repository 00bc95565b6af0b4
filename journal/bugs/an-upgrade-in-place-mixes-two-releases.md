# Unpacking a release over the last one mixed their classes

**Found by** an independent trial of the operator's tools.

**How it showed.** The folder then had the jars of 0.1.0 and of 0.2.0, and its order decided whose classes ran.

**Cause.** The command puts every jar of `lib/` on its class path, and the documents had no steps for an upgrade.

**Fix.** The command refuses a folder with two releases, and [the runbook](../../docs/operations/runbook.md#upgrading) has the steps.

**Test.** `an-upgrade-in-place-mixes-two-releases.py`.

**Cost.** None.
