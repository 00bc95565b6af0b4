# Two fields of one name lost a column

**Found by** an independent trial of the core.

**How it showed.** `@Named` gave two fields one name, and `get` showed only the later one, in place of the key.

**Cause.** Nothing checked that names differ.

**Fix.** `Pipeline` refuses such a record, at any depth, in an input or a table.

**Test.** `PipelineTest.twoFieldsCannotShareAName`.

**Cost.** A job with such a record must be changed and deployed.
