# The remainder of a quotient was refused

**Found by** an independent trial of the fixes after 0.4.0.

**How it showed.** `SUM(seconds) / 60 % 60` and `FLOOR(EXTRACT(EPOCH FROM ts) / 3600) % 24` were refused, though 0.4.0 and PostgreSQL take them.

**Cause.** These quotients had become `DOUBLE`s, for which there was no `%`.

**Fix.** What is a `NUMERIC` in PostgreSQL has a remainder here too. It is computed from the digits that the `DOUBLE` shows, so that `0.3 % 0.1` is 0.

**Test.** `AsInPostgresTest.eachListedQueryIsRight`.

**Cost.** None.
