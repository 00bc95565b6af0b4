# A parameter of a held `Transformer` mixes rows (open)

**Found by** the fix of [an included stylesheet](a-stylesheet-that-includes-one-from-a-service-mixes-rows.md), as what that leaves.

**How it showed.** `define` sets a service's answer as a parameter of a `Transformer`, and a step holds only that. The answer changes, and the next run publishes rows of both.

**Cause.** The object cannot be inspected. The same holds for which of the JDK's lambdas was chosen, and for the DOM nodes above a held one.

**Fix.** Open. Hashing all that the compiler reads ended the common cases. Each further one needs a hook of its own, and to rebuild whenever `define` has opened a socket [lost](an-xpath-expression-from-a-service-mixes-rows.md). A `Transformer` is not thread-safe, so steps as a rule hold `Templates`.

**Test.** The script is expected to fail.

**Cost.** None.
