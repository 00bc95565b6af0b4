# A dozen slow clients shut out large uploads

**Found by** an independent trial of the limits on requests.

**How it showed.** With a heap of 1 GB, eleven clients that had sent 8 MiB and then trickled made every upload of 10 MB wait a minute and get 429.

**Cause.** An upload of over 8 MiB kept its turn while it waited for its client.

**Fix.** While at least half of those turns wait for their clients, an upload that has none goes on arriving, into the temporary folder. Once it is whole it takes a turn that no unfinished upload can have. To give the turn back instead would leave no bound on open files and their buffers.

**Test.** `UploadAdmissionTest.aLongUploadPassesSlowClientsThatHaveAllTheTurns`.

**Cost.** Such uploads are written to local disk first. Together they take at most half of its free space, and eight times the heap; beyond that they wait as before. Long uploads no longer get their turns strictly in order.
