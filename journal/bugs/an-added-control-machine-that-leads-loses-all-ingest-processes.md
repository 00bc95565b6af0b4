# An added control machine that led lost all ingest processes

**Found by** an independent trial of the cluster under stress.

**How it showed.** While a server led that had been added later, no ingest process was listed.

**Cause.** An ingest process reported only to the servers that it was started with.

**Fix.** A follower's reply names the leader, and the process asks that server too. It keeps a server that has answered as the leader.

**Test.** `IngestProcessTest.itFindsALeaderThatItWasNotStartedWith`.

**Cost.** An optional field in a reply between peers.
