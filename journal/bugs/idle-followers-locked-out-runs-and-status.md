# Idle followers locked out `run`, `cancel` and `status`

**Found by** an independent trial of [the limits on requests](a-crowd-of-uploads-took-all-threads.md).

**How it showed.** A server might start 512 threads, and 100 clients followed a quiet table. Requests for the status, a run, the cancellations and the ingest processes got 429. With their retries, `status` took 25 s and `run` 35 s.

**Cause.** Those routes share a limiter with the followers' long polls, which take each slot again as soon as they leave it. That once took 2,048 followers. Since the limiters follow the heap and the limit on threads, it took 70 there.

**Fix.** Polls leave a quarter of the slots free, and 64 at most. A poll whose version has come needs no turn, so a client that finds none still learns of each new version.

**Test.** `StatusRoutesTest`.

**Cost.** So many fewer followers can wait at once: 1,984 in place of 2,048 on a large server. The others get 429 until there is a version. With 512 threads, 12 of 100 Python followers of a quiet table gave up after their two minutes of retries, [which they no longer do](followers-without-a-turn-gave-up.md). Before the limiters were fitted, all 100 could wait there. Each poll that waits looks at the head once more.
