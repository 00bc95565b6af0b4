# A backfill hid a clock from the sampled check

**Found by** an independent trial of the open leads.

**How it showed.** After a deployment, a whole round of the check passed, and `verify` failed.

**Cause.** A backfill mapped the input again and saved new hashes for its records, but kept the steps that the old rows had fed.

**Fix.** That of [the corrupted sums](a-deployment-hides-a-changing-map-and-corrupts-its-sums.md).

**Test.** `ModulesTest.stateThatAChangedMapHasFedIsNotKept`.

**Cost.** None further.
