# A deployment during a takeover left no store open

**Found by** an independent trial of where the fixes meet.

**How it showed.** The first catch-up published, and the old store then got another job before its seal. No repeat could finish.

**Cause.** A store that had published took no more deployments, since its records might be in schema versions of its own.

**Fix.** That is now checked. If the old store has those versions unchanged, and the restored store's job was live there, the deployments are copied. New ones are kept apart from the answers that the restored store has saved. To compare just before the seal would only have shortened the race.

**Test.** `RestoreTest.aLaterDeploymentReachesAStoreInWhichTheReplayHasPublished`.

**Cost.** None.
