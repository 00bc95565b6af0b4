# A stylesheet that included one from a service mixed rows

**Found by** the fix of [an XPath expression](an-xpath-expression-from-a-service-mixes-rows.md), as what that left.

**How it showed.** `define` compiled a stylesheet whose `xsl:include` names an HTTP address. The included text changed, and the next run published rows of both.

**Cause.** The JDK fetches it, and the compiled object cannot be inspected.

**Fix.** While `define` compiles a stylesheet or a schema, the engine stands in for the JDK's handlers of HTTP and for the job's resolver, and hashes the very bytes that the compiler reads (`XmlIncludes`, `HttpUrls`). Nothing is fetched twice any more.
To fetch the includes a second time lost, since a resolver may keep the compiler off the network. [A `Transformer`'s parameters](a-parameter-of-a-held-transformer-mixes-rows.md) came later.

**Test.** `RedeployTest.soIsWhatThatIncludes`, and the script.

**Cost.** A JVM that embeds the engine needs `--add-opens=java.base/java.net=ALL-UNNAMED` for any such address.
