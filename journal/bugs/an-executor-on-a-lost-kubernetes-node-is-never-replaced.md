# An executor on a lost Kubernetes node was never replaced

**Found by** an independent trial of other platforms.

**How it showed.** The leader gave the executor up and deleted its pod, but no pod came in its place.

**Cause.** Without a kubelet to confirm its end, a pod stays Terminating, and Spark counts it.

**Fix.** `StrandedPods` removes the store's executor pods that have outlived the grace period of their deletion, by the driver's own clock. That covers an earlier leader's pods too. To delete every lost executor's pod at once would take the pods that an operator keeps for their logs.

**Test.** `StrandedPodsTest`, and `qa/defects/cluster/an-executor-on-a-lost-kubernetes-node-is-never-replaced.py`.

**Cost.** Each driver lists the executors' pods every 10 s.
