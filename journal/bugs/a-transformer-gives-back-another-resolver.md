# A `Transformer` gave back another resolver than the job's

**Found by** an independent trial of the fixes around what a job reads, which brought it.

**How it showed.** `define` compiled a stylesheet with a resolver of its own. A step cast `getURIResolver()` to that class, and every run failed.

**Cause.** The engine [stands in for the resolver](a-stylesheet-that-includes-one-from-a-service-mixes-rows.md) during a compilation, and the JDK copies the stand-in into its result. Only the factory got its own back.

**Fix.** The result gets it back too.

**Test.** `RedeployTest.aTransformerKeepsTheJobsOwnResolver`, and the script.

**Cost.** For `Templates`, a JVM of Java 24 or later that embeds the engine needs `java.lang.invoke` opened.
