# Executors lacked a library for the check of saved records

**Found by** CI, before any release had it.

**How it showed.** On a Spark cluster, a driver that was not started from the distribution failed a job with "none of its jars has the class org.objectweb.asm.tree.ClassNode".

**Cause.** The check of saved records reads bytecode in tasks, and `asm-tree` was not in the list of jars that executors get. A distribution sends whole folders.

**Fix.** The list names it.

**Test.** `SemiJoinIT` and `OrdinaryJobIT`.

**Cost.** One more small jar for each executor.
