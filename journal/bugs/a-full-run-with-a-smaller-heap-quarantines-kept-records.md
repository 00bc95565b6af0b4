# A full run with a smaller heap quarantined kept records

**Found by** an independent trial of the fixes.

**How it showed.** Three records needed 400 MB, and a version had their rows. With 300 MB, a full run quarantined them and succeeded. So did a plain run that turned full because it could not retract one.

**Cause.** Only [the sampled check](a-job-that-fits-the-executors-heap-has-its-ticks-quarantined.md) asked whether kept records fail too, and a full run makes none.

**Fix.** The run fails if the last version has the fingerprint of a record that ran out of heap or ended its process.

**Test.** `QuarantineTest.aFullRunQuarantinesForItsHeapOnlyWhatWasNeverMapped`.

**Cost.** Such a record now stops full runs until it gets its heap back, or an operator quarantines it.
