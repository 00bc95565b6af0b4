# Three unrelated kills quarantine a sound record

**Found by** an independent trial of the operator's tools.

**How it showed.** An executor was killed from outside three times while it mapped one slow record, which was then quarantined.

**Cause.** The only evidence was where the attempts had been when they died.

**Fix.** Such a record gets the second chance of [one that ran out of time](a-maps-set-up-gets-a-sound-record-quarantined.md): a run without it must succeed, and one with it must then fail again. Six kills at just those moments would still mislead it, and nothing can rule that out.

**Test.** `QuarantineTest.aRecordUnderWhichAProcessDiedByChanceIsNotQuarantined`.

**Cost.** Under automatic quarantine, a record that does kill its executors costs six instead of three.
