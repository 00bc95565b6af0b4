# An upload hung at a machine that was cut off

**Found by** an independent trial of the clients' record.

**How it showed.** A zone lost its links to the rest of the cluster, but not to the clients. A new upload there got its 503 after 135 s, and two that were in their commit still hung after 240 s, while the other servers accepted 2,365 batches. Nothing was lost.

**Cause.** HDFS's client retries for minutes, and our clients wait for as long as `/healthz` answers.

**Fix.** `CutOffUploads` refuses new uploads with 503, and closes the connections of those under way. A server does so after 15 s in which it has reached neither the store nor another server, which already made a leader resign. An ingest process does so after 15 s without any server's answer.
At first the zone's own server still answered it, so uploads of over 64 KiB, which go to ingest processes, hung as before. An independent trial of the fix showed that. A server that is cut off now refuses their reports, so they give up after 30 s.
The stuck thread may commit later, as after any lost connection, and the batch's id makes that a duplicate. With the same split, the longest of 3,413 small uploads took 18 s.
A deadline for the storage alone would also end uploads during a NameNode's failover, which all servers share. So a process that lacks only the storage, and still hears a server, waits as before.

**Test.** `CutOffUploadsTest`, `CutOffIngestIT`, and `StoreElectionIT.aServerIsCutOffWhileItReachesNeitherTheStoreNorAnother`.

**Cost.** If all servers are silent for 15 s, a long upload at an ingest process must be sent again.
