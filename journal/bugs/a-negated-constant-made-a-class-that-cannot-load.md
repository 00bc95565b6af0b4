# A negated constant made a class that Java cannot load

**Found by** an independent trial of generated queries.

**How it showed.** `CASE WHEN y > 0 THEN k > 5 ELSE id IS NOT NULL END`, where `id` is never null, ended `init` with a `VerifyError`.

**Cause.** ecj 3.42 makes bad bytecode of `c ? x : (Boolean) !(Boolean) false`. We compiled about 2,000 random conditions of our shapes with ecj and with javac. 17 of ecj's did not load, and none gave another value.

**Fix.** Truth values are written as `Boolean.TRUE` and `Boolean.FALSE`, which are no constants to Java. All of those conditions then agreed. To write them so only under a negation left one. The check of an earlier release's job takes the old spelling for the new one.

**Test.** Two lines of `postgres.sql`.

**Cost.** None.
