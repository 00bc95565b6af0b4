# Rows that several steps read

**Partly replaced** by [Rows that are exactly what the job made](exact-rows.md).

The engine handed one row object to each of its consumers in turn. To keep a consumer's change from the others, it noted the row's byte arrays and usual collections, compared them afterwards, and put them back. That missed a `double[]`, any class of the job's own, and a change to a huge array that was undone in time.
`tryFlatMap` had the opposite problem: it held results until the function returned, so a reused list gave every result its last contents.

## The rule

**Every consumer sees a row as it was emitted.** No two consumers ever hold the same mutable object.

| the row | what happens |
| --- | --- |
| is immutable | It is shared. A record of scalars costs one look-up of its class, and a read-only list of scalars is not walked. |
| holds arrays or the JDK's usual collections | `RowCopier` copies those parts for each consumer but the last. |
| holds anything else, or averages over 256 KB to copy | The task starts again, and the map, join or `reduceWhole` that made the row is called once for each consumer. |

`tryFlatMap` copies each result as it is emitted, or [refuses it](exact-rows.md).

## Options that lost

- **Refuse types without a codec.** A parsed document with two readers is ordinary Java, and such jobs would have stopped at the upgrade.
- **Always copy.** A job that cuts a file of 32 MB into 200,000 slices would copy 6 TB. Making the slices again costs twice the map.
- **Always make rows again,** as Spark does without `cache`. `webindex` would parse each page once for each reader.
- **Clone unknown classes by reflection.** That duplicates singletons which libraries compare by identity, and so gives wrong answers of its own.
- **Let `tryFlatMap`'s function return a list.** It would break every caller, and a list can hold one buffer many times just as well.

## What it cost

The product has about 200 lines more: `SharedArrays`, `ShortCuts` and the excused time of the watchdog went, and `RowCopier`, `RowClass` and `Fork` came. `webindex` now gives its pages read-only lists, so it copies nothing, where it used to copy and compare two lists for each reader but the last.

Three behaviours changed, and their tests with them.

- A function under `tryFlatMap` could complete a list after emitting it. Nothing tells that from a refill, so it now behaves as under `flatMap`. The changelog has the step.
- If many rows point to one huge array, and a step changes that array, the same step now sees its own change in later rows. It always did if it was the row's only or last reader. Other steps do not see the change.

## What an independent review found

- **A copy must behave as its original.** The copy of a read-only view of a map that ignores case became a plain map, and found no header. A view hides what is behind it, so a row that needs such a copy is now made again. The views that codecs return are recognised by `KnownViews`, and still copied.
- **A copy of a record runs its constructor.** One that halved an array in place halved it twice, and the check compared that array with itself. The copy is now compared with the original, by contents. An input decodes its record once for each consumer if that fails.
- **Wrappers hid the lanes.** A hot key's join refused rows that a cold key's join made again.
- **The test kit's rerun still shared rows,** and so failed sound jobs. It now follows the rule too.

## What has no fix

A function that keeps state between calls, such as a static buffer that an exception under `tryMap` left dirty, breaks [the first rule for a job](../docs/guides/api.md#rules-for-your-code). A dirty field looks like a cache. Double calls and fresh classes were both tried, and both broke sound jobs.
