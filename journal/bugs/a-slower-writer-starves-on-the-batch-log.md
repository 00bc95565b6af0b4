# A slower writer starved on the batch log

**Found by** an independent trial of the known losses and hangs.

**How it showed.** A `submit` whose commits took 200 ms neither succeeded nor failed beside 20 batches a second.

**Cause.** Nothing ordered the writers, and a winner paused only if it had a queue itself.

**Fix.** After 12 lost races a writer leaves the file `slow-writer`. The others look for it before every 16th commit, and wait while it is there, for up to 5 s (`RightOfWay`). That still starved a writer whose one commit takes longer, as a reading of the code showed. So the marker now asks for three times as long as the shorter of the last two tries took, since one long try may have been a pause or a failover. A writer whose commit fails removes it.

**Test.** `SlowWriterTest` and `RightOfWayTest`.

**Cost.** One more call to the storage in 16 commits, and a pause of 5 s after a writer dies while it asks. After a very slow writer, that pause is up to five minutes, and one that needs longer than that for one commit can still starve. Not measured.
