# A reader's unique index stopped the PostgreSQL sink

**Found by** an independent trial of other systems' contracts.

**How it showed.** Two rows swapped a value that was unique in every version. The sync and a reload failed.

**Cause.** PostgreSQL checks a unique index row by row.

**Fix.** After that error, the sink deletes the changed rows and inserts them again. If that would lose a user's column or follow a foreign key, it stops and names the way out.

**Test.** `PostgresSinkIT.rowsSwapValuesUnderAUsersUniqueIndexUnlessThatLosesAUsersColumn`.

**Cost.** A savepoint for each changed table.
