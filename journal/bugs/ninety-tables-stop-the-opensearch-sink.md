# Ninety tables stopped the OpenSearch sink

**Found by** an independent trial of other systems' contracts.

**How it showed.** Each commit failed with `too_long_http_line_exception`.

**Cause.** One URL named all indexes.

**Fix.** Each changed index is refreshed by itself.

**Test.** `OpenSearchSinkIT.takesMoreTablesThanOneUrlCanName`.

**Cost.** A request for each changed table.
