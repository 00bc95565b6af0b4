# Executors outgrew a machine of one core

**Found by** a run on 500 machines of one core and 4 GiB.

**How it showed.** In a full run, 9 of 478 executors ended with 137, most likely by the kernel's hand. None had in the build.

**Cause.** Since [large runs stay on the pairs](../where-runs-go.md), a resident worker touches its whole heap, and then holds 1.4 GB. The other daemons hold 0.4, and an executor with 2 GiB of heap had reached 1.97 and could take 2.4.
From two cores on, the fixed costs are shared, and the same shares fit.

**Fix.** On a worker of one core, an executor's heap is 1.5 GiB, as on a local cluster. The largest sizes then add up to 3.7 GiB.

To have an idle worker shrink its heap would not help a run beside a `verify`, nor at full size, where its caches stay. And the serial collector never goes below the first size, which is the whole heap for the sake of uploads.

**Test.** `GeneratedSettingsTest.anExecutorLeavesItsMachineRoomForTheResidentWorker` checks only the setting. We have not repeated the run.

**Cost.** Such an executor's tasks have a quarter less memory before they spill, which we did not time. A job that needs more must set `spark.executor.memory`.
