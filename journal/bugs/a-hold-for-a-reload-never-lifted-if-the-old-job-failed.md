# A hold for a reload never lifted if the old job failed

**Found by** an independent trial of the upgrade's steps. It came from [the hold for Debezium's fields](a-cutover-published-a-debezium-inputs-unfilled-field.md).

**How it showed.** The live job could not publish, as a SQL job of 0.4.0 that now compiles differently. Its replacement also added a column to a Debezium input. After the reload every run failed, and no version ever came.

**Cause.** A build leaves pending batches to the old job, and the hold waits until a version has the reload. So each job waited for the other.

**Fix.** Once a run of the old job has failed, and the pending batches would end the hold, the build takes them itself, as it does when the live job is lost. A server's waiting build starts again for that. A passing failure does not count, and nor does a check's hold, which has its own way out.
A trial of this fix showed that a server's build, held by its own check, then waited up to an hour for a version that the old job could not publish. Now a new batch ends that wait.

Always to take them would be simpler, but then a sound old job would not get its chance to quarantine or hold them first.

**Test.** `KafkaSourceIT.aHeldJobTakesTheReloadThatTheOldOneCannotPublish` and `itTakesACorrectionTooIfItsOwnCheckHoldsIt`.

**Cost.** A second build in that case, and another for each batch that comes while its own check holds it. A preview takes no pending batch, so a deployment with `--hold` must be made again without it.
