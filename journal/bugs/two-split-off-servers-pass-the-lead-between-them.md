# Two split-off servers passed the lead between them

**Found by** an independent trial of the election.

**How it showed.** On S3, the leader and a second server lost all links but those to each other, the bucket and the clients. Each resigned after about 12 s, and the other claimed the lead at once.
The third server, which had all workers, never led, and no version came until the split ended.

**Cause.** [The wait for an unheard challenger](a-leader-split-off-in-a-long-run-takes-the-lead-back.md) held only for a server that heard nobody.

**Fix.** It holds once a server and all that it hears have just had a term each, while one that they do not hear has challenged. A server that is alone is the smallest such group.

**Test.** `StoreElectionIT.twoThatHaveResignedInTurnGiveWayToARivalThatNeitherHears`, and the script of this page's name.

**Cost.** If that challenger has died within the last minute, and both others resign, nobody leads for 50 s.
