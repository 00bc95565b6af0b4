# Narrow rows

## The problem

A web page pays for its trip through the engine many times over. A row of TPC-H has 100 bytes, so all that is done once for each row shows.
`qa/benchmarks/run tpch` builds six queries from Parquet and refreshes them. Its results are [with the benchmarks](../docs/reference/benchmarks.md).

The figures on this page are core-seconds from single profiles of a cold build at scale factor 0.5, on an overloaded machine. That build took 110 before these changes, and 66 after.
Each change works on other methods, so each line is what that change gains by itself.

| change | methods counted | before | after |
| --- | --- | --- | --- |
| Parquet by columns | parsing the uploads | 38.2 | 15.0 |
| a bulk load | scan, change detection and fetch, or picking last lines | 11.8 | 6.1 to 7.8 |
| sums in a hash table | combining sums at their senders, without the sorting that it also saves | 6.0 | 3.0 |
| a join copies and decodes less | the joins | 10.4 | 8.0 |

The benchmark's shares also include all other work since `e6e3e644`. On the overloaded machine, at scale factor 0.5, three rounds gave worse ones: 0.57, 0.61 and 0.66 for the build, and 0.90, 0.88 and 1.07 for a refresh.

## Parquet

Each row became a tree of objects, then JSON, and was parsed again. Dates alone cost 6 of the 38.

The rules by which a value fills a field must exist once, so a second encoder for Parquet was out. An interface over typed values, under the one encoder, would have put a virtual call on each token of JSON.
Instead, a column whose type is the field's own needs no rule: its values are written by the codec's method, and follow the line's JSON object as `EncodedFields`.
Any other value is still JSON: a nested or converted column, the delete marker, the field of the order, a null for a required field, or bad UTF-8. So refusals, memory limits and chunks did not change.
`RandomParquetTest` holds random tables against the same rows as JSON Lines.

## A bulk load

Finding what changed takes three shuffles: keys, requests for bodies, and bodies. An empty input needs only the last, with each line's place, and the mapper picks a key's last line.
It applies only where that is the whole rule, and so not with order values, markers or quarantines. Large records are left out, because every version of a key is shuffled with its body.

## Sums

A prototype added a job's values as objects, and hashed the output of one record in 64. That weakens the check for non-determinism, so each row is still encoded and hashed, and the table takes its bytes.
It serves only the built-in sums of longs and decimals, which it adds as longs. So it runs none of the job's code, whose failure would be blamed on the wrong record.

`auto` asks how many sent rows cancel. The table counts a key's rows as cancelled only if all of them are, so it may overestimate the work that follows.

## What failed

- **Blocks of 4 KiB for narrow records** (`7e01a67b7`, "Give narrow records smaller blocks"). Finding old records fell from 1.8 to 1.2 of the 13 that twenty refreshes cost. The input took 9% more disk, and the build 0.7 more.
- **The JVM's usual inlining,** in place of the launcher's. One run cost 109 against 66, under a load that was also heavier. It showed no gain, and was not repeated.

## What is left

The profile is flat. The compiler takes an eighth of this build, and a third of the first twenty refreshes. Lookups take another 28% of those.
`aggregate` makes a step of each reducer, so Q1 encodes, routes and hashes each key six times, for about an eighth of the build. One step for all invertible reducers would change saved state, and was not tried.
