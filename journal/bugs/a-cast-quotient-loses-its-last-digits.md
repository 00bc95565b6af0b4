# A quotient lost its last digits on the way to an exact type

**Found by** an independent trial of the fixes after 0.4.0.

**How it showed.** `CAST(SUM(nanos) / COUNT(*) AS BIGINT)` was off by up to 128. It was exact in 0.4.0, where that division truncated.

**Cause.** The quotient became a `DOUBLE` before the cast.

**Fix.** A cast to an integer or a `DECIMAL` takes a quotient of exact numbers with 34 digits. Anywhere else it is a `DOUBLE`, as the manual says.

**Test.** `AsInPostgresTest.eachListedQueryIsRight`.

**Cost.** None.
