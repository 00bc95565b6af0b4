# A key that was retyped to an instant lost a user's values

**Found by** an independent trial of the latest repairs.

**How it showed.** A key's date became the instant of that day's start in UTC. With `TZ=Europe/Berlin`, a user's column in the PostgreSQL table was silently emptied. So it was when a long became a decimal of scale 2.

**Cause.** PostgreSQL converted the old keys in the session's zone. They matched none of the job's, so their rows were deleted.

**Fix.** Keys are converted in UTC. If the new type leaves the job a choice of zone, scale or encoding, and a row with a user's values matches no new key, the sink stops. Whole numbers, text, dates and UUIDs are exempt, so that widening an `int` still goes through together with deletes.

**Test.** `PostgresSinkIT.aDateInAKeyBecomesTheStartOfItsDayInUtc` and `aRetypedKeyThatMissesARowWithAUsersValuesStopsTheSink`.

**Cost.** The sink also stops if the job really deleted such a row in the step that retypes the key, since it cannot tell the two apart.
