# The old store confirms batches after a restore

**Found by** an independent trial of the documented limits.

**How it showed.** A batch that the old store confirmed after a catch-up never reached the new one.

**Cause.** Nothing closed the old store, or held back the new one.

**Fix.** The new store takes no batch until `--take-over` has sealed the old one. See [the design](../store-identity.md).

**Test.** `TakeoverTest`.

**Cost.** One more option, and two catch-ups.
