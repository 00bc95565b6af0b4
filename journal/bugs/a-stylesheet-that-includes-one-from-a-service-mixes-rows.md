# A stylesheet that includes one from a service mixes rows (open)

**Found by** the fix of [an XPath expression](an-xpath-expression-from-a-service-mixes-rows.md), as what that leaves.

**How it shows.** `define` compiles a stylesheet whose `xsl:include` names an HTTP address. The included text changes, and the next run publishes rows of both.

**Cause.** The JDK fetches it, and the compiled object cannot be inspected. The same holds for a parameter that is set on a `Transformer`, for which of the JDK's lambdas was chosen, and for the DOM nodes above a held one.

**Fix.** Open. Hashing the text that the job gives the compiler ended the common cases, but does not reach this one.

**Test.** The script is expected to fail.

**Cost.** None.
