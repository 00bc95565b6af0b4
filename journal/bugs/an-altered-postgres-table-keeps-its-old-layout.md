# An altered PostgreSQL table kept its old layout

**Found by** reading the code.

**How it showed.** After a job returned to its first fields, its table was not altered back.

**Cause.** Altering a table did not renew the comment that holds its layout.

**Fix.** The same transaction renews it.

**Test.** `PostgresSinkIT.aTableReturnsToItsFirstFields`.

**Cost.** None.
