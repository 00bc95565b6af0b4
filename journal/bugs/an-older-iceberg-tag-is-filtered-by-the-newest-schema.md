# Filters on an older Iceberg tag went wrong once a field was required or retyped

**Found by** an independent trial of the connectors.

**How it showed.** In pyiceberg, `note is null` found nothing on an older tag after `note` had become required. After a `long` had become a `double`, no filter on it matched there. Spark was right.

**Cause.** pyiceberg binds a filter to the newest schema. The sink had made an optional id required, which Iceberg's rules forbid. A retyped column needs a new id, which older files lack.

**Fix.** A column that has been optional stays so. The sink removes those of its tags in which a name has another id than in the newest schema, and their snapshots expire. It refuses a step that would do that to a user's tag or branch.

The cause lies wholly in the reader, whose `ArrowScan` binds to `table_metadata.schema()`: a table that pyiceberg 0.11.1 wrote itself shows it too. So we twice left the retyped column open, to spare Spark's users their tags. But a missing tag is an error, and a filtered one was a wrong answer.

| option | why not |
| --- | --- |
| Keep the id under another type | It breaks the specification, and the older files' bounds |
| Add the new id to the older files | That needs a conversion, which the job does not give |
| Move the old table aside | Its grants and its users' tags go along, and it is not atomic |
| Give the new column another name | The table would differ from the job's |
| Remove a user's tag too | It is meant to keep its snapshot for good |

**Test.** In `IcebergSinkIT`, `aFieldThatWasOptionalStaysSoForTheOlderTags` and `aReplacedColumnLeavesNoTagThatAFilterWouldMisread`. A script in `qa/defects/sinks` filters with pyiceberg.

**Cost.** A retyped column ends its table's history for every reader. A user's tag stays as it is if an earlier release has replaced its column, or if it is made while that step runs.

## A tag whose column 0.4.0 has replaced

We tried to mend that in the upgrade, on a table that pyiceberg 0.11.1 wrote: `size` was a `long` with the id 2 in the tag, and is a `double` with the id 3 now. Each edit of the metadata was read with the filter `size = 1`, which one row matches in both.

| edit | rows in the tag | rows in `main` |
| --- | --- | --- |
| none | 0 | 1 |
| a name mapping from `size` to the id 3 | 0 | 1 |
| the newest schema's id on the tag's snapshot | 0 | 1 |
| the old column kept under another name | 0 | 1 |
| the id 2 back in the newest schema | 1 | 0 |

The reader takes one id for a name, from the newest schema, and a file that lacks it has only nulls. So no metadata serves both. What is left is to rewrite the tagged files or to remove the tag, and either ends the snapshot that the user asked to keep.
To filter after the read, as in `scan(snapshot_id=…).to_arrow().filter(…)`, gives the right row, and the upgrade's steps say so. `IcebergSinkIT.aUsersTagWhoseColumnWasReplacedEarlierCanBeFiltered` is expected to fail.
