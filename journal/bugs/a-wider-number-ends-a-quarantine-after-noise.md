# A wider number ended a quarantine after noise

**Found by** an independent check of clients' requests against the promises.

**How it showed.** A deployment dropped a field that was noise, and made an `int` a `double`. The same line then ended its record's quarantine.

**Cause.** [The hashes of a line's fields](a-dropped-field-that-was-noise-ends-a-quarantine.md) take a number's text, and that of a `double` is `2.0E7`.

**Fix.** A `double` that equals an `int` is hashed as that. No release has written the earlier hashes.

**Test.** `LiveFieldsTest.aWiderNumberIsTheSame`.

**Cost.** None.
