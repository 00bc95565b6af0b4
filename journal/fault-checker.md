# Checking the promises from outside

**The problem.** The engine's audit and `verify` trust the engine's own input and code. Something had to check the promises with
neither. [Another page](fault-campaigns.md#what-was-checked-up-to-release-02) has the results. All times are from a shared machine whose load was two to
five times its cores.

**No search for an order.** A general linearizability checker tries orders until one fits. Here the system names the order
itself: an acknowledgement gives the batch's place, and a version lists its batches. So the checker only has to see that all
answers tell one story, and that the rows are the oracle's for that story. Writers send their abandoned batches again at
the end, which turns each unknown outcome into a known one.

**Rows are kept as a count and a sum of hashes.** Every version is read whole, and a long run has thousands. The price: a breach
names the read, but not the row.

**Telling daemons apart on one loopback device.** A namespace for each daemon would need a cluster laid out otherwise than users
get it. Ports alone miss outgoing connections. So a fault moves its victims into a `net_cls` cgroup, and nftables learns their
addresses from what they send. The kernel at hand had neither netem nor NFQUEUE, so delay is a queue on a slow link.

**Wrong guesses.**

- Disks of 1.5 GB seemed ample for a store of a few megabytes. HDFS refused writes within seconds, because each open file reserves a whole
  block. They are now 16 GB, and sparse.
- The first reports showed 7 to 14 s without a read when one server of three froze. That was the checker: every reader
  sent later pages to any server, and soon all were waiting on the frozen one. Now half the clients keep to one server each, and
  a frozen leader costs readers 0.2 s.
- Auditors took the oldest version first. On a local store, with several versions a second and 12 kept, they fell behind and read
  the changes of only 6,834 of about 10,000, missing rebuilds after damage. Newest first, with an auditor on each server: 2,934 of
  about 2,960.
- The one failure to recover needed two rounds in a row, each harmless alone: a freeze of one Spark master, then a kill of the other.
  Four tries at registering were expected to end a lost worker in 40 s. Spark waits 30 to 90 s more before it gives up, so it took 110 s.

**Errands.** Snapshots, pins, backups and deployments came later, and could have joined every load. But a pin holds clean-up back, one made under a
clock that is two days fast does so for two days, and a snapshot overwrites what a lost batch would have changed. All would have weakened the checks
that were there. So they have two deployments of their own. Batches of many files harm nothing, and are in every load.

Their first five minutes passed every check, with 11 deployments and 25 full runs because "the job changed". A run that had lost its race went
again with the code that it had begun with, and published it after the new. The rows could not show that, since both jobs give the same tables. Only the
count did. The checker now follows each version's job, and the same seed after the fix gave 9 full runs for 9 deployments.

## A planted bug that was caught under the wrong name

`PlantedBugsIT` removes the store's syncs and cuts the power. Once, on a very busy machine, the checker reported only `SERVED`, where the test expects a promise about lost data.
With that bug no server ever starts again. The checker called a batch published if any read had seen it, even before the power failed, so it noticed the loss only if some
acknowledged batch was still pending at that moment. That is nearly always so, unless the kill comes late.

Now, if the system never recovers, only reads that began after its last fault count as proof. An independent review found this at least as strict, but pointed out that any
failure to recover would now satisfy the test. So the same losses of power also run against the sound product, which must keep every promise.
