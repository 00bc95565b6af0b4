# Hot keys without a routing table to agree on

## The problem

One domain has 30 million inlinks. A top-k over them would put all into one task in a build. Nobody gives a hint, and a
retraction must reach the partition that holds its addition.

## The options

All were weighed by reasoning; only the last was built.

| option | cost |
| --- | --- |
| A fixed tree of hash buckets for every key | Every small key pays for the depth. Most keys are small. |
| Keep values where they were mapped, and send only each partition's leaders | A key with fewer than k values in each partition sends them all, so nearly everything is saved twice. |
| Sample first, agree on a table of hot keys, and move a key's values when it enters or leaves | An extra pass before each exchange, and a move that must be committed with the table. |
| **Let each sender decide, and forward retractions that find no match** | One more lookup for each retraction of a hot key. |

A sender counts keys in a small sketch. Once one passes a threshold, it routes that key's further values by their own hash
to a `Spread` operator, which keeps them and sends home only the survivors: the first k, or their merge. Survivors are
values, so home treats them like any other. The version records which keys have values in `Spread`. All retractions for
those keys go there first, and one that finds no match goes on home, where its addition must then be.

So turning hot moves nothing, senders need not agree, and a key is cold again when its last spread value is gone.

It rests on one invariant of all operators: they take back only rows that the last version had. The usual linear formula
for a join breaks that, as it adds and takes back pairs of a new row with a deleted one. Ours weighs each pair once, as the
new product less the old, which also keeps a job's code from ever seeing a pair that never existed.

Sums and counts need none of this: they combine at the sender, and are partitioned by their whole key.

## A mistake: one lane does not always speak for all

A sender's threshold was the number of rows that make a key hot, divided by the number of lanes, as if every lane had as
many. That is false for a key that a single record feeds, such as a page's own links grouped by the page. An independent
review showed it on 128 lanes: a record with 1,000 values under a key of its own made that key hot. On 1,024
lanes the threshold is under 100 rows, and every such key would be listed in each version and shipped with each task. Now
a sender multiplies by the lanes only once it has seen the key from four different records, or keys of its own input.

## Joins

A join streamed its sides from the start, but did all of a key's work in one task. The reducers' way does not carry over:
their pieces are independent, while each piece of a join's big side needs all of the small side, and someone must say which
side is which. Two senders may well disagree about that in the same run.

Again all were weighed by reasoning, and only the last was built.

| option | cost |
| --- | --- |
| Home gets every row, and deals a big key's out | No agreement is needed, but 30 million rows still pass through one task. |
| A grid: left rows go to a row of cells, right rows to a column | No side is chosen, but the big side is saved many times. |
| Only the left side may be spread | A hint, in disguise. |
| **Senders put frequent rows aside in a relay, and home then says which side is big** | Those rows cross the exchange twice. |

Home gets only the count of what was put aside, and so knows both sides' sizes. That also settles outer joins: one shard is
told how many rows the big side has in all, and it alone says whether a row of the small side is single. Cold keys meet
neither relay nor shards, and a stage with no rows has no tasks.

What it gives up:

- Turning hot takes back the key's results at home, and adds them again in the shards. That is cheap if a sender notices the
  key. One that grows by a few rows a run is noticed only after a pass over it, and is passed over once more in one task.
- A key is cold again only when its last row is gone, or after a full run. If its small side outgrows the big one, they
  change places, so that no large side is kept 256 times.

The thresholds now shrink with a task's memory. So the random pipelines, half of which have 6 KB a task, spread keys without
a switch for tests, and fail if no seed spreads a join, an ordered and a mergeable reducer.

We then found that spreading was not enough on one machine. A thread pool sizes its lanes by the batch, so one changed row of
the small side got one lane, and all shards fell to one task. A run now counts the shards' bytes too when it asks for lanes.
