# With `--every now`, a mistake could not be undone after seconds

**Found by** an independent trial of the documented limits.

**How it showed.** Seven seconds after a wrong batch, the rollback got 410.

**Cause.** The default kept 48 versions, whatever their age.

**Fix.** Where neither `--keep` nor `--keep-for` was ever given, a version also outlasts its replacement by an hour. The store now saves a rule that equals the old default too, so that `--keep 48` turns the hour off.

**Test.** `VersionsTest.withoutAnyRuleAVersionOutlastsItsReplacementByAnHour`.

**Cost.** By default a busy store holds an hour's changes. A 0.3.0 store that was told exactly `--keep 48` gets the hour until a server is told so again.
