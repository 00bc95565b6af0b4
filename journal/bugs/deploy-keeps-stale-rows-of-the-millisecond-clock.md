# The millisecond clock kept stale rows

**Found by** an independent trial of the known wrong answers.

**How it showed.** A step that called `System.currentTimeMillis()` or `new Date()` was kept, though one that called `Instant.now()` was rebuilt.

**Cause.** Only `java.time` counted as the clock.

**Fix.** These count too, unless they are only logged; in the job's own code, so do `nanoTime` and new calendars.

**Test.** `OrdinaryJavaIT.soIsAnyClock`.

**Cost.** Such steps are rebuilt by every deployment.
