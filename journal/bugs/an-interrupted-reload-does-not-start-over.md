# An interrupted reload did not start over

**Found by** an independent trial of the sinks.

**How it showed.** PostgreSQL ended the sessions of a reload. The next try found nothing to do, and edited rows stayed.

**Cause.** Only an argument held the wish.

**Fix.** The checkpoint with which a reload begins names no table.

**Test.** `PostgresSinkIT.anInterruptedReloadStartsOver`.

**Cost.** None.
