# A new key emptied a user's PostgreSQL column

**Found by** reading the code of an earlier fix.

**How it showed.** A user's column was null after the key gained a field.

**Cause.** The old rows lacked the new key, so all were replaced.

**Fix.** The key's new columns are filled first, by its other ones. If those do not tell which row gets a user's value, the sink stops and names the column.

**Test.** `PostgresSinkIT.aUsersColumnOutlastsAKeyThatGainsAField`, and the test after it.
