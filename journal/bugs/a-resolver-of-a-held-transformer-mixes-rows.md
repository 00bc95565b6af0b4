# The resolver of a held `Transformer` mixes rows (open)

**Found by** the fix of [its parameters](a-parameter-of-a-held-transformer-mixes-rows.md), as what that leaves.

**How it showed.** `define` gives a `Transformer` a resolver that holds a service's answer, and a step holds only the transformer. The answer changes, and the next run publishes rows of both.

**Cause.** The object cannot be inspected. The same holds for an XPath's resolvers, for what a `TemplatesHandler` is given, for which of the JDK's lambdas was chosen, and for the DOM nodes above a held one.

**Fix.** Open. The text, the includes and the parameters are compared, which ends the common cases. To compare the resolver too was not tried: many keep a cache or a client that differs between processes, and a difference stops a run on Spark.
To rebuild whenever `define` has opened a socket [lost](an-xpath-expression-from-a-service-mixes-rows.md).

**Test.** The script is expected to fail.

**Cost.** None.
