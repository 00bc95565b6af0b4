# A batch passed by the checks of a live job that failed to load

**Found by** an independent trial of the journal's leads.

**How it showed.** A build failed while the live job could not be loaded. The live job came back, and published a record that it forbids.

**Cause.** The new job stood in for the live one, so that a correction could get in.

**Fix.** The live job gets a stand-in with its own recorded rules, which takes no batch for an input with checks.

**Test.** `StandInsTest.norOnceThatBuildHasFailedBesideALiveJobThatIsAway`.

**Cost.** With checks, the way out is a quarantine or another deployment, and no longer a correction.
