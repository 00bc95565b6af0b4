# A lost scratch folder stopped all versions

**Found by** an independent trial of clusters of `node`s.

**How it showed.** With the workers' scratch folders emptied no executor started, and the status was healthy.

**Cause.** Generated settings lie there, and are read at each start of an executor or of a leader's term.

**Fix.** `node` restarts a worker or server whose settings are gone, which writes them again.

**Test.** `MachinesTest.aWorkerOrServerThatHasLostItsSettingsIsStartedAfresh`.

**Cost.** A few looks at files each second.
