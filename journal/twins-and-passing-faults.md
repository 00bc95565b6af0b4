# Random tests of restores, late copies and passing faults

Most bugs of 0.3.0 lay where a store is copied, where a request comes twice, or where a machine's trouble becomes a verdict. The campaigns reached none of these.

## Twins

A model of holds, quarantines, orders and deployments would be as long as the product's own rules. So `RandomTwinsTest` has a second store as its oracle. The price is that it misses a bug which both stores have.

Its first 200 seeds found two bugs. In three seeds a replay kept order values that the old store had dropped. In one, a replay [failed at a rollback](bugs/a-replay-runs-the-newest-job-on-a-rollbacks-old-version.md).
The test then changed how it draws its damage, so that a repeated restore no longer shifts a seed's later steps. Since then only `ReplayedJobsTest` reaches that second bug.

| planted bug | seeds that fail |
| --- | --- |
| a replay publishes all that was accepted | 7 of 12 |
| a replay leaves out the sources' positions | 5 of 12 |
| the inventory lacks the sources' marks | 12 of 12 |
| a takeover does not seal | 1 of 1 |
| the inventory lacks the older versions that pending batches need | 0 of 11 |

The last takes one flipped bit in the one right file, and the test flips five bits in each backup. `RestorableTest` aims at that file.

Two wrong guesses gave false alarms. The test first approved the first hold in `status`, but a replay does not bring outdated holds, so the twins approved different things. And damage that `verify` passed first stayed for good, which fails a later `backup`, as the manual says.

## Passing faults

The campaigns' checker knows only `webindex`, and their clients race, so no model says what a reload or a removal should leave. `PassingFaultsIT` has one client instead, and an exact model, which it checks before and after each burst of late copies.
It runs three servers on a folder. Workers, ingest processes, calls between servers and the inbox are beyond it.
