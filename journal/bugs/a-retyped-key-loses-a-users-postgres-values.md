# A retyped key lost a user's values in PostgreSQL

**Found by** an independent trial of the latest repairs, by reading.

**How it showed.** A key changed from an instant to its text. All rows were replaced, and the values in a user's own column were lost.

**Cause.** PostgreSQL converted the old keys, and spells times, floats, bytes and JSON otherwise than a job does. So no new key matched.

**Fix.** A retyped column of those types counts as empty. The rest of the key must then tell which row gets a user's values, or the sink stops.

**Test.** `PostgresSinkIT.aKeyThatPostgresSpellsOtherwiseLosesNoUsersValues`.

**Cost.** Such a user must save their column and add it again.
