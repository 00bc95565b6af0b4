# `clean` failed on a full disk in another language

**Found by** an independent trial of the local disk.

**How it showed.** Under a German locale the reserve was never spent.

**Cause.** A full disk, and a bad sector, are known by the C library's English messages.

**Fix.** The start script sets `LANGUAGE=C`, which turns translation off whatever the locale is. A failed sync, for which Java gives no reason, counts as a full disk if under 1 MiB is free.

**Test.** `LocaleIT.theSystemsMessagesAreNotTranslated`. The failed sync has no test.

**Cost.** Programs that a job starts inherit the variable.
