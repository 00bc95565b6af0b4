# Reserved field names stopped the sinks without advice

**Found by** an independent trial of other systems' contracts.

**How it showed.** `xmin` in PostgreSQL and `_id` in OpenSearch gave the server's raw error.

**Cause.** Names were passed on unchecked.

**Fix.** The refusal names the table, the field, and `@Named` or `--fields`.

**Test.** `aReservedFieldIsRefusedWithItsTable` in both sinks' tests.

**Cost.** None.
