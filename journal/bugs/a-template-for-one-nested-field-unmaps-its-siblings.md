# A template for one nested field unmapped its siblings

**Found by** an independent trial of what the product assumes of outside systems.

**How it showed.** OpenSearch guessed the other fields' types, and searches missed rows.

**Cause.** The sink left out whole top-level fields.

**Fix.** It leaves out only the leaves that the template maps.

**Test.** `OpenSearchSinkIT.aTemplateForOneNestedFieldLeavesItsSiblingsMapped`.
