# A second constructor turns off the test kit's guard

**Found by** an independent trial of platforms and the test kit.

**How it showed.** `JobCheck` passed a job that reads an undeclared file, since the job also had a constructor for a fake.

**Cause.** The kit went by the number of constructors.

**Fix.** The kit compares the object with a new one, and guards it if their fields are the same objects, or immutable and equal. A job that holds a mutable object still runs unguarded: a wrong guess would call the real service in place of the test's fake.
No look at the object can settle that: `new Counting()` and `new Counting(new AtomicInteger())` are alike in every field, and differ only in whether the test keeps the counter to read it. To run both a guarded and an unguarded copy would call a real service twice.

**Test.** `GuardedJobTest.aConstructorForFakesTurnsOffTheGuardOnlyIfItIsUsed`. The test after it shows what is open.

**Cost.** The kit may call the constructor without arguments, first under the guard.
