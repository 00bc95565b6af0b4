# A cutover published a Debezium input's unfilled field

**Found by** an independent trial of [the fix that stops the source](a-debezium-input-never-got-its-new-field.md).

**How it showed.** A deployment added a field, and the source stopped and asked for a reload. The new job went live meanwhile, with null in every older row.

**Cause.** Only the source knew which fields its events had filled, and a cutover did not ask it.

**Fix.** The position names the schema version whose fields all taken events have filled, so each version records it. A job's first version is held, as by a check, while that version's point or a pending batch's lacks one of the job's fields. That covers a cutover, a job that is live at once, and one that replaces a job which cannot be loaded.
All evidence is in the logs, so a kill, a paused source or the lack of a server changes nothing. The next version after the reload ends the hold.

| option | why not |
| --- | --- |
| Hold while the source's status shows its stop | A source that has not read since the deployment shows none, and a reload ends the stop before a version has its rows |
| Read the source's marks in the cutover | They may be damaged, and a note changes them without a version, so nothing would wake the held build |
| Let a removed source hold nothing | To remove it and add it again is how it gets `absent` or `skip`, so the cutover would slip in between |
| Let any approval lift the hold | An approval of `deploy --hold`, given while the reload was pending, would publish the nulls. So it counts only for a removed source |
| Hold for chained and lake sources too | They fill the field by themselves in their next batch. Scripts that deploy, run and then sync would fail at the run |

A trial of that fix found two ways round it, since the source still trusted its mark of the fields' names, and then moved the position on. A field that a cancelled preview had filled as a `double` counted for a decimal of that name. And `--skip` after a rollback to before the reload kept the reload's position. So the source now asks the position too, and a skip takes the version from the rollback's target.

Another trial deployed the field before a source of 0.4.0 had read under this release. Its position named no version, so nothing was held. The schemas now keep the version that each input had when this release first changed it, and that stands in, for the hold and for the source's stop. Version 0 would stop every store that ever gained a field, and the live job's fields move with a cutover. Such a position does not say what its topic has, so it holds unless the source has `format=records`.

A third trial, with real Debezium, upgraded while a deployment of 0.4.0 still waited. The inherited version had that job's new field already, so it went live with nulls. Now each commit of a waiting deployment lowers that version to the live job's, which it takes from the recorded formats, since that job may not load. A source that reads before any such commit [makes one](a-field-that-waited-at-the-upgrade-still-went-live-unfilled.md). To ask only at the hold would not last: after an approval or a rollback, the live job has the field. If 0.4.0's source did fill the waiting job's field, that costs one needless reload.

**Test.** In `KafkaSourceIT`, `aFieldThatCameBeforeAnUpgradedSourcesFirstReadWaitsForTheReload` and `aFieldWhoseDeploymentWaitsAtTheUpgradeWaitsForTheReload` show those two, and `noRestoreOrSalvagePublishesAnUnfilledField` found no way round the hold. The first fix has `noCutoverPublishesAFieldThatATablesEarlierEventsDidNotFill`, `aReloadThatNoLongerCountsFillsNoField`, `aJobThatIsLiveAtOnceWaitsForTheReloadToo` and `aRemovedSourcesFieldsStayEmptyAfterOneApproval`. A script in `qa/defects/sources` kills a server during the hold.

**Cost.** A Debezium source makes one empty batch for each change of its input's schema, and one after the upgrade. A job with a new field goes live only after a run has published the reload, or that batch if `absent` names the field. A removed source costs one approval, also one of plain records that 0.4.0 began. Other runs read nothing more.
A rollback to before the reload brings back the records as they were, without the field.
