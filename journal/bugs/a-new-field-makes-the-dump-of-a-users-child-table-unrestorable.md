# A new field made the dump of a user's inheriting table unrestorable

**Found by** an independent trial of the latest repairs.

**How it showed.** After the job gained a required field, `pg_dump` succeeded, but its restore refused the rows of a table that inherits from the sink's.

**Cause.** The sink set `NOT NULL` on the parent alone. A restored child inherits it, and its rows have nulls there. A primary key with the new field did the same.

**Fix.** While a table has children, no column becomes `NOT NULL`, and a key with such a column gets a plain index. Looking for nulls in the children would miss those that are inserted later.

**Test.** `PostgresSinkIT.theDumpOfAnInheritingTableRestoresAfterARequiredFieldIsAdded`.

**Cost.** Such a table lacks those constraints.
