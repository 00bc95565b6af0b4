# Records that end ingest processes made `cluster up` give up

**Found by** the fault campaign `repairs`, seed 1, which broke `SERVED`.

**How it showed.** After "failover while forgotten", `cluster up` had to wait two minutes for a Spark worker, which ends and is started afresh once its last master is a standby. Meanwhile the load sent records that loop.
Each ended the ingest processes that tried it, as it must, and so `ingest-2` ended three times in 30 s. `cluster up` then said that it "cannot run", and left. Versions came throughout, but nothing started the ingest processes or that worker again.
Under `node`, the same verdict put an error in the log, and ten seconds before each further start.

**Cause.** `DaemonSupervisor` took any three ends within 30 s of their starts for a daemon that cannot start. That rule is older than the resident workers, the only daemons that a record can end.

**Fix.** An end does not count if the process had been listed by the leader, since only then does it get the job's code. An exit code of its own for retirement would not do: a full heap ends a process with the JVM's code, whether a record filled it or the heap is too small to start with.

**Test.** `DaemonSupervisorTest`, and the campaign with the same seed. That rerun was crowded, and ended before it came to this fault. So we also ran `--repairs --only forgotten`: the ingest processes ended ten times, and every promise held.

**Cost.** One probe a second until an ingest process is listed. One that always ends just after that is started again without a pause, and only the log's warnings show it.
