# An interrupted `verify` stopped clean-up for ten minutes

**Found by** an independent trial of the fixes to the operator's tools.

**How it showed.** A `verify` on a folder had pinned its version, and got SIGTERM. `clean --keep 1` then freed nothing.

**Cause.** Nothing ended [that pin](verify-on-a-store-is-overtaken-by-clean-up.md) when the process exited.

**Fix.** A shutdown hook ends it. After `kill -9` it still lasts out its lease, as the pin of any dead process does.

**Test.** `LatePinTest`.

**Cost.** An interrupted command waits up to 20 s for a storage that hangs.
