# In SQL, a number with an exponent was a double

**Found by** an independent trial of views in SQL.

**How it showed.** `FLOOR(0.29 * 1e2)` was 28, where PostgreSQL gives 29, and `1e-1 + 2e-1 = 3e-1` was false.

**Cause.** Calcite follows the standard, in which such a constant is approximate. In PostgreSQL it is a `NUMERIC`.

**Fix.** Each constant with a point or an exponent is a decimal, with the places that PostgreSQL gives it.

**Test.** `AsInPostgresTest.eachListedQueryIsRight`.

**Cost.** A view's column such as `qty * 1e2` becomes a `DECIMAL`.
