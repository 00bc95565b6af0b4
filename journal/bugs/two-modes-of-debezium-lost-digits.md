# Two modes of Debezium lost digits

**Found by** reading the checked settings, and shown by an independent trial with a real Debezium.

**How it showed.** Under `decimal.handling.mode=double`, 123456789012345678.91 was published as 123456789012345680.00. Under `time.precision.mode=connect`, a timestamp lost its microseconds.

**Cause.** The source checked neither setting, and no event shows what was cut.

**Fix.** It refuses the second. Under the first, which is common and sound for a `double` field, it stops at a double for a decimal field.

**Test.** `MessageConverterTest.aDoubleThatMayBeARoundedDecimalFillsNoDecimal` and `RequiredSettingsTest`.

**Cost.** Those connectors must change even if their columns have no such digits.
