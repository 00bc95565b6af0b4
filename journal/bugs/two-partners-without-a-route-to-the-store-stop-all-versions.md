# Two partners without a route to the store stopped all versions

**Found by** an independent trial of the resident workers.

**How it showed.** Every run failed, beside six sound and idle workers.

**Cause.** A task's three tries went to its owner, its owner and its partner, and a pair came before all others even on probation.

**Fix.** From the third try on, a task goes to a worker that has not failed it. One that failed where another succeeded comes after the other pairs, until its shadows succeed. A first version still let the pair hedge each other until the ten tries were spent, which `blocksWithoutRoomFailTheirTask` showed.

**Test.** `WorkerWorkflowTest.aPairThatFailsIsPassedOver`.
