# Fewer copies and fewer stages

**Problem.** After [the first round of tuning](speed.md) the profile was flat, and a day still cost a 13th of a Spark rerun
where a 20th was wanted. So we looked for work to leave out. The run's report showed the same 42 million rows three times: as
the state of a count, as its table, and as the values of a top-k. Each copy was sorted, looked up, written and merged.

Figures are core-seconds for a million pages in one process, merges included, on a busy virtual machine. Only those on one line compare.

## A count that is its own table

| option | |
| --- | --- |
| Hash the whole key, and send the results on to the table (as it was) | No skew. But a page's 120 terms scatter over all partitions, and everything is done twice. |
| Let the engine notice that a map keeps its key | A function is opaque. It could only be found out row by row, and the count would still need its own set. |
| **`Groups.totals`: the job says "key, count, sums", as SQL does** | The saved rows are the table's. A domain's terms lie together, so lookups share blocks and prefixes. |

A table lives by its first field, so all senders' rows of a giant domain would meet in one lane. They go by way of `Gather`, which sums
them by their whole key and saves nothing. An unpublished total keeps the whole key's hash.

**A wrong guess.** The first version gained little, and its top-k steps cost twice as much. A sender
that sees many rows of a key takes the other lanes to have as many, and spreads it. But now one lane had all of a domain's terms, so
middling domains were spread too. All keys with one first field now count as one source.

**What it cost in safety.** The audit had held each table to the rows that its writer received. A total that is its own table has no
such writer, so a segment lost between its task and the new state would have been published. `LostSegmentsTest` plants that fault, and
the audit let it pass. Now `Totals` takes a digest of the results that it passes on, and its set must change by exactly that. In a loop of
their own, a build's 45 million extra hashes take 0.4 to 0.5 s on a busy machine: about a 400th of the build.

## Cancel at once

A changed page sends 230 rows, of which 60% cancel. They did so in the sort buffer, after each had been copied into one of 64 cold buckets.
Now the new rows wait in a small table for the old ones (`c0dc4d0`). That table also counts the difference, which took a class of its own before.

## No exchange for rows that stay

Reducers and their `zip` have the same key, and so the same lane. The planner now puts them in one stage. Whether a table is keyed like its
sender shows only in the rows, so a task writes the table itself if all that it made for it is for its own lane (`b148b51`). The detours of
hot keys got stages of their own, which most runs skip. `webindex` went from nine wide stages to six.

| side by side, 4 cores each | build | tick | day | read by a tick | store |
| --- | --- | --- | --- | --- | --- |
| before | 183 | 0.65 | 8.0 | 277 MB | 2,794 MB |
| with all three | 162 | 0.55 | 6.8 | 197 MB | 2,300 MB |

## What did not help

Two sets of cores differed by 25% from one minute to the next. So the variants below ran at the same time on the *same* eight cores, where
they agree within about 3%. Each line is against the unchanged engine in its own run.

| variant | build | tick | day |
| --- | --- | --- | --- |
| a sort buffer of 96 MB, not 24 | +1% | +1% | -2% |
| transparent huge pages | 0 | -1% | -3% |
| `-XX:UseAVX=2` | +6% | +7% | +9% |
| read windows of 4 KB, and no survivor spaces | +6% | +2% | +1% |
| blocks of half the size | +1% | +4% | +7% |
| lookup blocks of twice the size, and zstd at level -1 | -1% | +3% | -1% |
| merge at 4 segments, not 6 | +2% | +4% | -7%, over only three days |

On a quiet machine, four builds at a time and five times each, huge pages with a heap that starts at its full size took 243 to 254 core-seconds
where the default took 248 to 262, and won each time. The script now asks for huge pages. Twelve compiler threads gained nothing.

Three more were judged by their share of the profile.

- Compiling later (ten times the thresholds) took the compiler from 12% of a tick to 3%, and the slower code gave it all back.
- Skipping segments that a lookup has already passed saved nothing that we could see.
- Taking the old record from the first segment that has its fingerprint, without summing the stack, saved 2 to 3%. It would make
  a retraction of kept input depend on derived state alone, so we left it out.

## What is left

A day is now: mapping 20%, of which extraction 6; reading and writing the kept records 10; other lookups 15; the reducers' own work and
their writes 25; sorting 7; merges 19. Compression, spread over these, is 22%. The largest avoidable piece is the tail of `top terms`, about
10%. It could be rebuilt from the table when a head runs short, but then a deletion would cost a pass over its domain.

The next thing to try is to compress each kept record alone, with a shared dictionary. A lookup would unpack one record and not eight, and merges
and retractions would copy bytes as they are: by the profile, about 9% of a day. Both together would still not reach 20 times
[the stronger baseline](baseline.md).

**A false alarm.** One benchmark stopped because a run found 164,999 changed pages of 165,000. Its seed was not kept. But in 5 million generated
lines we found one "edit" that had replaced a link by its like, and left the page as it was. Every generated change now differs (`955163e`).

**A cold JVM** spends most of a tick compiling, and running code that counts its own branches on eight threads at once. With the first compiler
alone, `submit` of a tick took 2.3 core-seconds in place of 5 to 9, and `run` 4.5 in place of 12 to 20. The script now does that for a small
`submit`. It cannot know how much a `run` will find to do, and a rebuild would be far slower, so there it is left to the user.
