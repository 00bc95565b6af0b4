# The clients leave a server on a slow link

**Found by** an independent trial of reading and the clients.

**How it showed.** At 4 Mbit/s, a transfer of 20 MB delayed the probes, and began again for ever.

**Cause.** Only the answer to a probe was a sign of life.

**Fix.** Moving bytes are one too. The last megabytes of an upload leave the kernel unseen, so a transfer may be silent for as long as it has taken. If all servers are silent, the next round waits twice as long.

**Test.** `ClientCases.anArrivingAnswerIsASignOfLife` and `aMovingUploadIsASignOfLife`.

**Cost.** Each rule can delay leaving a frozen server by up to 30 s.
