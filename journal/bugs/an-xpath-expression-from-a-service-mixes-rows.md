# An XPath expression from a service mixes rows

**Found by** the fix of [a pattern's predicate](a-patterns-predicate-from-a-service-mixes-rows.md), as what that leaves.

**How it showed.** `define` compiled a service's answer to an XPath expression, and a filter captured only that. The answer changed, and the next run published rows of both.

**Cause.** The engine cannot look into the object, and compares only the files and settings that `define` has read. The same holds for a compiled stylesheet or schema, for which of the JDK's lambdas was chosen, and for the DOM nodes above a held one.

**Fix.** When a job has the JDK compile an expression, a stylesheet or a schema, the text is hashed as the compiler reads it, and stands for the object in each comparison (`CompiledXml`).
To rebuild in each new load whose `define` has opened a socket lost: jobs that capture the answer too would never run incrementally, and workers with different answers would go unseen.
[What the compiler fetches by itself came later](a-stylesheet-that-includes-one-from-a-service-mixes-rows.md).

**Test.** `RedeployTest.theTextThatDefineHasCompiledIsCompared`, and the script.

**Cost.** A stylesheet or schema that `define` gives by an HTTP address was fetched twice until then.
