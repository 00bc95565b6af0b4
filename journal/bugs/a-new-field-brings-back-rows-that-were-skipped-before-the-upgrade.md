# A new field brought back rows that were skipped before the upgrade

**Found by** an independent trial of the upgrade from 0.3.0.

**How it showed.** A table's source skipped under 0.3.0, and read once after the upgrade. A new field then turned `a=1` into `a=666 bad=666`.

**Cause.** Once the position had `schema`, the guard read only a mark that 0.3.0 never wrote.

**Fix.** It also asks the receipts whether 0.3.0 answered a rollback that still holds. A later reload ends that, or every new field would stop the source.

**Test.** `UpgradedSourcesTest.aLaterFieldBringsNoSkippedRowBack`, and `aLaterFieldIsFilledInOnceAReloadHasEndedTheSkip` for sound use.

**Cost.** Receipts do not tell that release's skip from its replay, so a new field asks for a reload after either.
