# After a restore that skipped a deployment, a repeat hid that a field was dropped

**Found by** the author of [the fix to the runbook](a-restore-by-the-runbook-drops-a-field-for-good.md).

**How it showed.** Batches were sent again to a backup's older job, which dropped a newer field. After the deployment each was a plain duplicate, so the operator believed that the store had the field.

**Cause.** A repeat is compared in the schema of its first try, and its answer did not say that this schema kept less.

**Fix.** The answer has `lacks_new_fields`, and `submit` warns and says how to add the values. That ends the silence, and not the drop, which is still open (`a-restore-that-skips-a-deployment-never-gets-its-field`). The restored store never saw the deployment, so the batch is to it like any other with an undeclared field, which must be accepted and ignored. To apply the repeat would count a batch twice, over newer records, and to refuse it would make producers send accepted batches under new ids. One fix is left to try: a restored store could refuse undeclared fields until the operator ends the replay. It would also refuse every producer that always sends some.

**Test.** `RepeatedBatchesTest.aRepeatIsToldOfFieldsThatItsFirstTryCouldNotKeep`.

**Cost.** One more field in the answer, and in `Submitted`. It is set whether or not the lines have values for the new field.
