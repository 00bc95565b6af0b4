# Debezium sent far and infinite times as other values

**Found by** an independent trial of the clients, with Debezium 3.7.1. We then read the events of eight such values in each column type and mode, from snapshots and from the log.

**How it showed.** With the default settings, `'infinity'::timestamp` was published as a day in the year 294247. Under `time.precision.mode=nanoseconds`, 9999-12-31 was published as null. Under `isostring`, infinity was a day in the year 292278994, 24:00 was 00:00, and every date stopped the source.

**Cause.** [An earlier fix](debezium-turns-a-numeric-nan-into-null.md) knew infinity only by its number in milliseconds, and its test had that number under the name of microseconds. In finer units Debezium sends the ends of a `long`. It catches an overflow of nanoseconds itself, and sends null whatever its failure mode. The three other modes were listed as sound without a trial.

**Fix.** The ends of a `long` stop the source, and so does a text outside PostgreSQL's dates. `nanoseconds` is refused. A null timestamp in nanoseconds, which other databases' finest columns give in the default mode, needs `nulls=take`; we saw that only in PostgreSQL, but the code is that of all connectors. `isostring` fills dates, and stops at the time 00:00.

**Test.** `MessageConverterTest.aTimeThatMayStandForAnotherIsNotTaken` and `isoDatesAndTimesFillTheirFields`, and `RequiredSettingsTest`.

**Cost.** A true null in such a column needs the option, and a true midnight under `isostring` another mode. Both have the bytes of the wrong value.
