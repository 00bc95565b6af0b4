# On Java 24, a value inside a JDK object mixes rows

**Found by** an independent trial of what a job reads.

**How it showed.** `define` got a block list from a service, and held it in a `Predicate.not`. When the list changed, Java 17 backfilled, but Java 25 published rows of both lists.

**Cause.** From Java 24 on, `JdkInternals` needs `java.lang.invoke` opened. The command left that to the user, and without it such objects counted as unchanged.

**Fix.** The command gives the option, as it did for Spark. A JVM that embeds the engine must still be given it, or has [the wider bug](an-xpath-expression-from-a-service-mixes-rows.md).

**Test.** `JvmOptionsIT`, and the script, which needs Java 24 or later.

**Cost.** On Java 24 and later, a job that holds such an object backfills once after the upgrade.
