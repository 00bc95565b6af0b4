# A record that kills the process is never named

**Found by** an independent trial of the known hangs.

**How it showed.** Without Spark, a record whose map halted the JVM ended every run, and nothing said which record it was.

**Cause.** Only Spark's driver kept track of where a dead process had been.

**Fix.** `CrashLog` does that through a locked file in the temporary folder. After one death, tasks note each record there. After two, they map the suspects in isolation, and a third death leads to blame. Automatic quarantine gives the record its second chance, which costs a fourth.

**Test.** `KilledProcessIT`.

**Cost.** One small file for each map stage. After any kill during a map stage, the next one makes a system call for each record. Not measured.
