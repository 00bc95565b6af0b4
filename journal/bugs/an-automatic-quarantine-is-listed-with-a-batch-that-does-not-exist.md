# An automatic quarantine was listed with a batch that did not exist

**Found by** an independent attack on automatic quarantine.

**How it showed.** After `run --on-poison quarantine`, `quarantined` named one batch for the record, and `batches` had only another. The rows were right.

**Cause.** After the attempt that succeeded, `forgetDoubtful` made the quarantine batches again, with new ids, even if no record was to get a second chance. The state had the old ids, and the new ones were accepted.

**Fix.** They are made again only if a record is forgotten, and another attempt then follows.

**Test.** `QuarantineTest.aRunQuarantinesFailedRecordsWithVisibleBatchesAndGoesOn`, and the script of this name. `soHasOneWhoseAttemptsAreFollowedByThoseOfAnotherProcess` had shown the bug whenever an upload was slow, until a change to it had every run overtaken, and so computed again. It now runs both ways.

**Cost.** None. A record that is in quarantine already keeps the wrong id. `release` does not use it.
