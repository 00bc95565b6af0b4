# A stylesheet with a stamp could not run on Spark

**Found by** an independent trial of the fixes around what a job reads, which brought it.

**How it showed.** A stylesheet had a comment with the number of its process. Each run on Spark failed, since the workers had another value than the driver.

**Cause.** The whole text was [hashed](an-xpath-expression-from-a-service-mixes-rows.md).

**Fix.** Comments are left out (`XmlTextHash`), up to the first DOCTYPE or CDATA section. Within those, what looks like a comment may be text.

**Test.** `XmlTextHashTest`, and the script.

**Cost.** A stamp after such a section, or in UTF-16 or a DOM tree, still counts.
