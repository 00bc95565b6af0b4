# Debezium's intervals lost a microsecond

**Found by** an independent trial of the clients.

**How it showed.** With the default settings, an `interval` of 1.001 s was published as 1000999 microseconds, and 27 of 2,001 random ones were wrong. A month was 30.4375 days. Beside that, a decimal 0.0000000000 filled a `String` as `0E-10`.

**Cause.** Under `interval.handling.mode=numeric`, Debezium computes the number in floating point and cuts it. We took it for exact, as a time's is. The text was Java's `toString`.

**Fix.** Such a number fills no field, and the message names `interval.handling.mode=string`, which is exact. Rounding cannot mend it: 1000999 is also what 1.000999 s gives. A decimal's text has no exponent.

**Test.** `MessageConverterTest.anIntervalsApproximateNumberFillsNoField` and `aSmallDecimalsTextHasNoExponent`. `restarts-of-debezium-stop-no-source` in `qa/defects` now follows an interval as a text.

**Cost.** An input with an interval in a numeric field must be migrated.
