# A host that was listed twice passed for a spare

**Found by** an independent trial of the cluster's fixes.

**How it showed.** `cluster new` took `--workers 'w[1-2],w[2-3]'` and `--control 'c1,c[1-2]'`, though the loss of one machine would stop either cluster.

**Cause.** It counted daemons, and not machines.

**Fix.** It counts the DataNodes' distinct hosts, and refuses two ZooKeepers, JournalNodes, NameNodes or masters on one host. A cluster that is all on one machine is for trials, and is counted as before. Names are not resolved, so two names of one machine count as two.

**Test.** `MistakesTest.aHostThatIsListedTwiceIsNoSpare`.

**Cost.** None.
