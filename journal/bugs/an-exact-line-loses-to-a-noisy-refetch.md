# An exact line lost to a noisy refetch

**Found by** an independent trial of the clients' record.

**How it showed.** A redacted line of an export was accepted with `--exact`, and the secret stayed.

**Cause.** A refetch had raised the key's order value and left its record, so the run dropped the line as older. A revisit does the same.

**Fix.** `LosingLines` refuses an exact batch if a key would keep its record for that reason.

**Test.** `NoiseTest.aRedactionThatWouldLoseIsRefused`.

**Cost.** An exact batch with order values looks up its keys.
