# A server that was elected again while it started Spark never published again

**Found by** an independent trial of the core.

**How it showed.** A leader was paused for longer than its ZooKeeper session while it started its application. Every later run failed with "Only one SparkContext should be running in this JVM", until the process was restarted.

**Cause.** A term does not wait for its connection as it ends, so the next one built a second `SparkContext` beside the first. The second failed, and stopped the environment that they share.

**Fix.** A process has one permit, which an `Application` holds from before its start until it has stopped. A start that fails at any point stops what it has made.

**Test.** `SparkRunnerTest.theNextTermsApplicationWaitsForTheLast`.

**Cost.** The new term waits until the last one's application has started and stopped. After two minutes its run fails, and is tried again.
