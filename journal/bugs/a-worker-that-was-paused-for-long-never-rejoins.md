# A worker that was paused for long never rejoined

**Found by** an independent trial of the cluster under stress.

**How it showed.** After a pause of 16 minutes the master ignored the worker's heartbeats for good. With all workers paused, no version came again.

**Cause.** Spark's master asks a dead worker to register again only while it remembers that worker, which is for 16 timeouts.

**Fix.** The launcher's masters remember dead workers for good. A worker that registers replaces the dead one at its address, so the list stays short. A restart by `node` was the other option: it does nothing under `cluster up`, and has every machine poll the master.

**Test.** `GeneratedSettingsTest.theMasterRemembersASilentWorkerForYears`, and `qa/defects/cluster/a-worker-that-was-paused-for-long-never-rejoins.py`.

**Cost.** None.
