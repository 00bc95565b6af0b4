# A change of the log level kept stale rows

**Found by** an independent trial of the known wrong answers.

**How it showed.** A logged object's `toString` sorted its list, so the rows depended on the level.

**Cause.** The log's settings were in no signature.

**Fix.** A step that logs depends on the logging libraries and on the resources with `log` in their names. A level that is set outside the jars is still unseen.

**Test.** `OrdinaryJavaIT.hidden`, "a level at which an argument's toString has an effect".

**Cost.** An edit of such a resource rebuilds the steps that log.
