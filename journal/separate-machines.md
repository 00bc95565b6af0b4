# What separate machines showed

**The problem.** Faults on one machine had found one failure to recover. Three rounds of about eight minutes on sixteen virtual machines found
two more, and two needless waits. [The campaigns](fault-campaigns.md#the-first-rounds-on-separate-machines) have the numbers.

**ZooKeeper's first snapshot.** Under six minutes after a cluster's first start, power went to all. `snapshot.0` was empty on all three peers, and each
refused to start: "No snapshot found, but there are log entries". Three earlier losses of power, on another cluster, had been harmless. The logs
were whole, and that snapshot holds only the empty tree. So the fix is ZooKeeper's own `snapshot.trust.empty`. Syncing the file from the launcher would
leave a window, since ZooKeeper writes it after its start; that was not built. The price: a peer that loses *every* snapshot after a purge now starts
with a partial tree. ZooKeeper holds elections and Spark's list of workers, and no promise rests on either. With the setting, the stuck cluster
answered reads again within 15 s.

**A class that failed once.** A full disk ended a server. It was restarted at once, could not unpack zstd, and answered 500 or 503 from then on.
The checker passed that round, because the other two servers answered and a later loss of power restarted the third. Only the list of error
messages showed it. `load` should be paired with `cluster status` after each fault.

**Waiting for a master.** Spark asks the masters to register an application every 20 s, and a standby ignores it. One machine's loss took the
leader and the master. The new leader asked 5 s too early, and no version came for 49 s. With a wait for a master first it was 26 s. That is one try each, on different builds, and a
worker lost power in the last 9 s of the first.

**A wrong guess.** That wait first accepted a master that was still recovering, since such a master takes applications. But after a cold start it
also remembers the dead application at the same server's address. It confirmed the new one, did not list it, and gave it no executor for 60 s.
Waiting out the recovery costs up to 5 s, which the 26 s above does not include.

**A promise that nobody outbid.** The long run, repeated on one machine, left a ZooKeeper outside its quorum for four minutes, until the checker gave up:
"Leaders epoch, 3 is less than accepted epoch, 4". Restarting that peer does not help, because catching up never lowers a promise. Lowering it would give up
the rule that makes elections safe; that was not built. So the leader is restarted, at the price of one election. Its keeper looks at the peers' disks
once a second. On separate machines it acted within a second of a planted promise.
It also restarted a deposed leader that had just woken from a freeze, which was needless but harmless.

**An empty image.** The last round passed every check while one NameNode ended at each start. Again only `cluster status` showed it. The standby's own
checkpoint had 0 bytes after a loss of power, while the copy that it had sent to the other NameNode was whole. Catching up went by the files' names, and saw two equal disks.
