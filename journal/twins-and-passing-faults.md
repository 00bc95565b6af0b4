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
| the inventory lacks the older versions that pending batches need | 0 of 11 at first, now 1 of 12 |

The last takes one flipped bit in the one right file, and the test first flipped only five bits in each backup. It now tries each file of the input while a pending batch may need an older version.

Two wrong guesses gave false alarms. The test first approved the first hold in `status`, but a replay does not bring outdated holds, so the twins approved different things. And damage that `verify` passed first stayed for good, which fails a later `backup`, as the manual says.

## Passing faults

The campaigns' checker knows only `webindex`, and their clients race, so no model says what a reload or a removal should leave. `PassingFaultsIT` has one client instead, and an exact model, which it checks before and after each burst of late copies.
It runs three servers on a folder. Workers, ingest processes, calls between servers and the inbox are beyond it.

So the campaigns have both faults too, for the requests that their checker knows: batches, staged files, rollbacks, quarantines, runs, pins and clean-ups. They already filled the disks of workers and of the leader, and now also those of other servers and of ingest processes.
These three more faults change the order in which a seed deals the others.
The campaign `passing` ran for 12 minutes on a cluster, with 6 bursts of copies, 24 full disks, and 12 kills and freezes of the leader. Every promise held for its 7,147 batches.

No campaign on a cluster has several inputs, a check or a connector, and none repeats a call between servers.

## Fixes taken out

Each row undoes one rule by an edit of one line. Reverting whole commits was not tried, since later ones build on them.

| test | planted bug | seeds that fail |
| --- | --- | --- |
| `RandomSourcesTest` | a file that waited loses its place | 8 of 12 |
| | a file that comes back late is taken unasked | 5 of 12 |
| | a replay does not wait for another source's turn | 3 of 12 |
| `RandomTopicIT` | a replay passes over expired messages | 1 of 12 |
| `RandomDeploymentsTest` | the waiting job reads the lines | 11 of 12 |
| | a new Java lets a held job publish | 4 of 12 |
| `PassingFaultsIT` | a request need not name a revision | 2 of 2 |
| | any failure is a final refusal | 2 of 2 |
| late copies on a local store | archived ids are forgotten | 1 of 1, and 0 of 1 with freezes instead |
| | a refusal is not looked up | 0 of 1 |

The campaign probably misses the last because the causes of its refusals seldom pass: a line stays bad, a version stays expired, and some batch is nearly always pending.

With no planted bug, `RandomTwinsTest`, `RandomSourcesTest`, `RandomTopicIT` and `RandomDeploymentsTest` each passed seeds 0 to 199, shortly before the last fixes of 0.3.1.
`.ci/long` repeats that for all but `RandomTopicIT`, whose seeds took about 17 s each on a busy machine. Give it `-Dseeds=200`.

Four unit tests were also seen to fail with their rule undone: `RestsTest`, `DiskWatchdogTest`, `ProgressDeadlineTest` and `DiskSpaceTest`. None of them would notice if the product stopped calling its class, so the scripts of the source's rest and of the hung disk stay in `qa/defects`.
