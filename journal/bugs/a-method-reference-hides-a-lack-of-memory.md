# A method reference hid a lack of memory

**Found by** the author of [the fix for unread futures](a-future-that-nobody-reads-hides-a-lack-of-memory.md), who left it open.

**How it showed.** A map called `submit(parser::parse)` and never read the future. The parser ran out of memory beside other tasks, and the record was published unparsed.

**Cause.** Only methods that looked like a future's work were watched.

**Fix.** The error is now seen where it ends. The job's own handlers were watched already. The JDK keeps an error in only four places: `FutureTask`, `ForkJoinTask`, `CompletableFuture` and a thread's death, and each has a hook.
We had rejected such hooks because they cannot always tell the job's futures from ours. They need not: if the thread is no job's own, the shortage counts for every running task, and each runs again alone. Nor is a line noise if memory ran out during its call.

A `finally` can let the task go on before the future has the error, so it still notes the error in classes that name a future or a latch. To do so in every class would be wrong: on a full stack the call itself overflows, and the block is skipped.

**Test.** `CaughtLackOfMemoryTest.norDoesOneThatIsGivenAnotherClassesMethod`.

**Cost.** Four more classes of the JDK are rewritten as a process first loads a job. The job's methods have no added handler any more.

The guard's tests, `CaughtLackOfMemoryTest` and the demo also pass on Java 21.0.10 and 25.0.2. `NoiseTest.aPageIsNoNoiseIfAnyThreadLackedMemoryMeanwhile` covers uploads.
