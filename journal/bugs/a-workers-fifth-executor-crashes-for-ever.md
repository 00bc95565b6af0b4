# A worker's fifth executor crashed for ever

**Found by** an independent trial of the cluster under stress.

**How it showed.** With `spark.executor.cores`, all executors of a worker but four died of a `BindException`, again and again.

**Cause.** A worker has four ports for executors. Each executor also got the heap and the processor count of the whole worker, which more executors would have multiplied.

**Fix.** Over four executors take any free ports, since a larger set of ports would move those of clusters that exist. An executor is sized by its own cores, as the manual says.

**Test.** `GeneratedSettingsTest.eachOfAWorkersExecutorsHasAPortAndTheHeapOfItsOwnCores`, and `qa/defects/cluster/a-workers-fifth-executor-crashes-for-ever.py`.

**Cost.** Such a cluster needs all ports open between its machines.
