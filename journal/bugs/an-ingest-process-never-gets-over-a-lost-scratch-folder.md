# An ingest process never got over a lost scratch folder

**Found by** an independent trial of the cluster under stress.

**How it showed.** After its scratch folder was emptied, the process answered every Parquet upload with 503, and the cluster was healthy.

**Cause.** Its temporary folder was gone. `node` looked after only those daemons that said that they could get stuck, and this one did not.

**Fix.** `node` looks after every daemon. Each names the files that only its start makes. If one is gone, `node` or `up` restarts the daemon, and `cluster status` on that machine says so meanwhile.

**Test.** `MachinesTest.aWorkerServerOrIngestProcessThatHasLostItsSettingsIsStartedAfresh`, and `qa/defects/cluster/an-ingest-process-never-gets-over-a-lost-scratch-folder.py`.

**Cost.** None.
