# A second reading of changed tests

A test that is changed to fit the product needs a reader who did not change it. This page has that reader's verdicts, on the changes from `5413ee671` to `dfcf2b94d`, and on the tests that were loosened before.
"Confirmed" means that the test checks as much as before, under the product's present rule. Those verdicts come from reading. Each test that was made stricter was also run, and none showed a bug.

## Made strict again

| test | what it let pass | now |
| --- | --- | --- |
| `qa/clients-record`, kept records | Noise could stand for a fetch that a rollback had undone, although [that bug](bugs/noise-brings-back-a-removed-record.md) is fixed | A kept record must be a line that no delete or rollback has removed. With 727 such lines planted in a record, this check failed 727 times, and no other did |
| `qa/clients-record`, `cancel` | Any 409 | Only "has not stopped", and only during a fault |
| `ZonesIT`, `HdfsStorageIT`, and others that use `awaitReports` | A writer that left two replicas, since they waited until the NameNode had made a third | Three DataNodes must have the block before the wait. `secure` is asked once |
| `FullHeapIT` | Any answer, or none, to reads beside a record that fills the heap | Each read gets 200. The case that lost its name still ends the command if its own heap runs out, and only the worker's may |
| `ParallelismTest` | Lost the case of a worker that is away | It is back. The pairs now compare first, so it expects their number of shards, and then the smaller one |
| `RandomJsonNoiseTest` | A refusal of any line whose key had a pending delete | Only if the line repeats that key's published record. 40 seeds pass |
| `RandomTwinsTest` | A line in doubt after any snapshot that was sent | Only in an ordered input, and for a key that an accepted snapshot of that input lacked. 25 seeds pass. `RandomOrdersTest` has the exact rule |
| `RandomDeploymentsTest` | Any unfit job, while another waited | Only a change of an input's fields |
| `KafkaSourceIT` | Lost the rollback of a tombstone that compaction then removes | It is back. A replay now stops, and a reload needs consent |
| `without-schemas-debezium-fills-a-string-with-base64` | Any stop at the first offset | The stop must name the binary column, or the missing schema |

## Confirmed

| test | why |
| --- | --- |
| `RandomDeploymentsTest`, otherwise | The tolerated refusal of an equal record is gone, answers are compared word for word, and a change of `orderedBy` is tried and must be refused. Seed 195 is no longer expected to fail |
| `KilledProcessIT` | The worker dies in place of the command. Its 3, 3 and 6 deaths are exact counts, not bounds |
| `KafkaSourceIT`, otherwise | A lowered retention stops the source again for an own, a shared and a foreign key. Only a false declaration hides the last one's delete, which is a known issue with a test. Events now have schemas |
| `OwnSparkIT` | Only a setting of the launcher's NameNodes names `ZonePlacement`, so it never runs on a team's jars |
| `PostgresSinkIT` | What the 25 cases did is refused, and a user's column, another type, an inheriting table and another writer each have a test of that refusal |
| `RandomOrdersTest` | The model says exactly which lines are in doubt, and each of those must be refused |
| `RandomSourcesTest` | It runs with and without `sorted_names`. Without, tied files that disagree must stop the source and add no batch |
| `RandomNoiseTest` | Stricter: each refusal now needs its cause in the history |
| `DeltaSourceIT`, `IcebergSourceIT` | Only more cases and checks |
| `RetirementEveryStepIT` | A cancellation now lets the corrected job in, and the test demands just that. An accepted batch must still keep its field |
| `DeploymentsTest` | A build beside a live job takes no pending batch any more, so it cannot lose one. We tried the old case on a store without a version, where the new job publishes at once |
| `QuarantineBesideABuildTest` | It has one more case, and counts records. Only the wording around the outage's message is free |
| `BadLuckTest`, `SlicedRunsTest` | They follow a cutover's own version and its longer reason, and check those too |
| `qa/clients-record`, refused redactions | A refusal needs a line that would lose, and an accepted line must not lose |
| `long-run`, `Calls`, `CancelledStageIT` | One more campaign, the protocol's 410 for a spent receipt, and a setting that sends the run to Spark |
| `a-killing-record-is-never-quarantined-if-pods-start-slowly` | It allows eight deaths in place of seven. A [handover](handover.md) costs two before Spark's six, so it has no slack, where it had one |
| `DebeziumIT`, `MessageConverterTest`, `RowHistoryTest` | Their cases without schemas are now refused, which a new case shows |
| The scripts on Debezium's changed keys, times, `name` and ordered inputs | They give the settings or the consent that is now required. Their controls must still equal the table |
| The script on older Iceberg tags | A tag may be gone only after a change of type. A field that becomes required has its own case |
| `RepairCommandTest`, `SlowWriterPriorityTest` | An entry that is given up stays as an empty file, and a slow writer sends a pulse. Both expect the same outcome |
| `CaughtLackOfMemoryTest`, `LiveFieldsTest`, `expected-failures` | Expected failures became plain tests |
| All other tests changed since `8cca03a01` | They gained cases, or follow a signature |

## A third reading

Another independent reader went through the second reader's own edits, and the tests that changed after `c68f47161`. All were as strict, but for three:

- `ParallelismTest` had not regained the full run beside a worker that is away. It has now.
- `RepairCommandTest` had lost the fetch of version entries that were given up. It is back.
- `KafkaSourceIT` asserts that a replay after an undone tombstone stops, but not what one with `--confirm missing` does. It does now. That replay used to go on, and now stops too, since no consent covers [a tombstone that is shown to be missed](kafka-tombstones.md). The test asserts that it changes nothing, and that the reload then gives the rows that the replay used to give.

## Still weaker than it looks

- The campaigns' crashes and stalls at system calls strike a local server, but not its running worker, which writes the runs' files.
