# A parameter of a held `Transformer` mixed rows

**Found by** the fix of [an included stylesheet](a-stylesheet-that-includes-one-from-a-service-mixes-rows.md), as what that left.

**How it showed.** `define` set a service's answer as a parameter of a `Transformer`, and a step held only that. The answer changed, and the next run published rows of both.
So it was with an output property, and with the stylesheet of a `TransformerHandler` or an `XMLFilter`.

**Cause.** Only the text that the compiler had read stood for the object, and `newTransformerHandler` and `newXMLFilter` were missing from the calls that compile.

**Fix.** Each comparison reads the transformer's parameters and output properties (`TransformerSettings`), and those two calls are watched.
A hook at each setter lost: it would miss method references and reflection. [A resolver](a-resolver-of-a-held-transformer-mixes-rows.md) is still not compared.

**Test.** `RedeployTest.soIsWhatDefineHasSetOnATransformer`, `theTextThatDefineHasCompiledIsCompared`, and the script.

**Cost.** A parameter counts like any captured value, even if the stylesheet ignores it. So one that differs between processes, such as a host's name, causes full runs, and can stop a run on Spark.
The parameters are read from private fields of the JDK, as Java 17 to 25 have them.
