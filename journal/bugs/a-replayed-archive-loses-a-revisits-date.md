# A replayed archive loses a revisit's date

**Found by** an independent trial of the operator's tools.

**How it showed.** A late, older 404 deleted a page in the restored store only.

**Cause.** The replay left out the last part, which repeats early revisits.

**Fix.** Both paths use `BatchIngestion.partsOf`.

**Test.** `RevisitsAcrossPhasesTest.aReplayedRevisitThatCameBeforeItsFetchStillDatesThePage`.
