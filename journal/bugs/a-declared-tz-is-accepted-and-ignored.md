# A declared `TZ` is accepted and ignored

**Found by** an independent trial of changing a job.

**How it showed.** `--env TZ=Asia/Tokyo` and `--property user.timezone=…` left the job in UTC.

**Cause.** Only `--time-zone` set the zone.

**Fix.** Without that option, they set it, and `user.language` and `user.country` set the locale. An offset in `TZ` is refused, since Java and the C library give it opposite signs. A stored deployment keeps its zone: it does not record whether the option was given.

**Test.** `PlainJavaTest.theVariableTzSetsTheZone` and the two tests after it.

**Cost.** None.
