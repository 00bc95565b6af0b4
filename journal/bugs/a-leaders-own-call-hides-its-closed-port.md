# A leader's own call hid its closed port

**Found by** a run of `.ci/run` on a busy machine, in which `StoreElectionIT.aLeaderWhosePortClosesIsReplacedWithoutAChallenge` timed out.

**How it showed.** A leader whose port had closed kept the lead for good, and no follower could reach it.

**Cause.** A follower takes only the first refusal as news, so that a firewall cannot cause one election after another. Any status from the leader took that news back. If the leader called between the refusal and the follower's claim, the news was lost.

**Fix.** `Peer` remembers the term in which the port began to refuse, until the port answers again. Counting every refusal would also have passed the test, but three servers that each cannot reach the next would then take turns without end.

**Test.** `StoreElectionIT.aLeaderWhosePortClosesIsReplacedThoughItCallsBeforeTheClaim` forces that order. The first test is unchanged.

**Cost.** None.
