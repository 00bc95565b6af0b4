# A worker crashed while the guard was installed

**Found by** two independent trials, which each saw a worker exit with 134 at its start, and by two crash reports that tests had left on a crowded machine. The worker was replaced, so no test had failed.

**How it showed.** One JVM died in `retransformClasses`, as it rewrote a transformed class. The other died at the first call of `ProcessEnvironment.getenv`, a class that has a hook, on a bad index into its constants.

**Cause.** The guard is installed on a thread of its own, while the process starts. The JVM gives a transformer a class's code without a lock, so it can read code that another thread is just linking, and has half rewritten (JDK-8277444). Nothing verifies the JDK's own classes, so the garbled code runs.

**Fix.** Each class is linked before it is transformed. That costs nothing, since the JVM links it in the transformation anyway.

**Test.** `HookInstallerTest` reads the JVM's log, and fails if any class is still unlinked when the transformation begins.

**Not shown.** The cause fits both reports, but we could not force the crash: 2,200 starts with threads that linked the classes at random moments all ended well, with and without the fix.
