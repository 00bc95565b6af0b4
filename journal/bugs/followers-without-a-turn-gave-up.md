# Followers that found no turn to wait gave up

**Found by** the author of [the fix that caused it](idle-followers-locked-out-runs-and-status.md).

**How it showed.** A server might start 512 threads, and 300 Python clients followed a quiet table. After two minutes, 137 had failed with "too many waits for a version".

**Cause.** A poll that waits holds a thread, and a follower polls again at once. So the same few keep all turns, and the others get 429 until their retries end.

**Fix.** A poll that would find no turn waits for a second without a thread, and then gets the status. A poll may always end before there is a new version, so older clients need no change. To answer at once would have made them spin, and to change the clients would have left those of 0.4.0 failing.

**Test.** `StatusRoutesTest.aFollowerThatFindsNoTurnIsStillAnswered`. In the same trial none of the 300 gave up, and all had the next version within 1.0 s.

**Cost.** Such a follower asks once a second, as it did for its 429, and learns of a version up to a second late. Without a token, a connection's first request can still get 429.
