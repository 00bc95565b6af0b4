# An XPath expression from a service mixes rows (open)

**Found by** the fix of [a pattern's predicate](a-patterns-predicate-from-a-service-mixes-rows.md), as what that leaves.

**How it showed.** `define` compiled a service's answer to an XPath expression, and a filter captured only that. The answer changed, and the next run published rows of both.

**Cause.** The engine cannot look into the object, and compares only the files and settings that `define` has read. The same holds for a compiled stylesheet or schema, for which of the JDK's lambdas was chosen, and for the DOM nodes above a held one.

**Fix.** Open. Comparing the parts of more objects ended the commonest cases, but cannot cover all. The general fix is to rebuild in each newly loaded job that holds a closed object, if `define` has asked a service.
Bytecode cannot tell that: `URL.openStream` also reads resources, and a costly map's calls lie in the same class as `define`, so sound jobs would never run incrementally. It needs a note, made as `define` runs, that it has opened a socket or started a program. That has not been tried.

**Test.** The script is expected to fail.

**Cost.** None.
