# After a restore that skipped a deployment, a repeat hid that a field was dropped

**Found by** the author of [the fix to the runbook](a-restore-by-the-runbook-drops-a-field-for-good.md).

**How it showed.** Batches were sent again to a backup's older job, which dropped a newer field. After the deployment each was a plain duplicate, so the operator believed that the store had the field.

**Cause.** A repeat is compared in the schema of its first try, and its answer did not say that this schema kept less.

**Fix.** The answer has `lacks_new_fields`, and `submit` warns and says how to add the values. That ends the silence, and not the drop, which is still open (`a-restore-that-skips-a-deployment-never-gets-its-field`). The restored store never saw the deployment, so the batch is to it like any other with an undeclared field, which must be accepted and ignored. To apply the repeat would count a batch twice, over newer records, and to refuse it would make producers send accepted batches under new ids.

**Why the restored store cannot fix it.** After one backup, suppose two originals. The first deploys the new job and then accepts Tuesday's batch, so it has the colour. The second does so in the other order, so it [rightly lacks it](../../docs/guides/schemas.md#changing-an-inputs-schema), and a repeat changes nothing.
The script's commands are a mistaken replay of the first and a faithful one of the second. The restored store gets the same backup and the same requests in both, so whatever it does is wrong for one. `a-restore-to-before-a-deployment-gains-no-field` makes that argument run: it is the second original, with the same backup and the same commands, and must pass. No build can pass both scripts by looking at the backup and the commands alone.
Nor does it help to look at a surviving original. In that script's second case it is the first original, untouched, and the operator restores in order to be rid of its deployment, which is what a backup is for. Then all that the system can see is equal, and only the intent differs.
So the most that it can do is ask, which a cluster [now does](a-restore-leaves-a-late-quarantine-or-deployment-behind.md) for deployments since the restore began. Three ways round were weighed, and not built:

- To fill the field in from the repeat can write an old value over a newer one. If Wednesday's batch made the colour blue, that was dropped too, and the kept record is the same as Tuesday's.
- To refuse undeclared fields during a replay refuses the faithful one, and every producer that always sends some, which `webindex` must accept.
- To ask the original for its later deployments works only if it has survived, and a backup does not say where it is. That would be a new step for the operator who has already skipped one.

**Test.** `RepeatedBatchesTest.aRepeatIsToldOfFieldsThatItsFirstTryCouldNotKeep`.

**Cost.** One more field in the answer, and in `Submitted`. It is set whether or not the lines have values for the new field.
