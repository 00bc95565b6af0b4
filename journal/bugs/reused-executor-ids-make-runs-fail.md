# Reused executor ids made runs fail on a healthy cluster

**Found by** an independent trial of the core, in a recorded campaign.

**How it showed.** After a Spark master failed over while executors were dead, the output of live executors was called lost again and again.

**Cause.** A master that recovers counts on from the highest live id. The plug-in keeps a departed id for ever, and leases and the record of deaths go by ids too.

**Fix.** The runner starts a new application as soon as an id comes a second time.

**Test.** `SparkRunnerTest.anApplicationInWhichAnExecutorsIdIsUsedAgainIsReplaced`.

**Cost.** A run that is under way then fails and is repeated, and all executors start again.
