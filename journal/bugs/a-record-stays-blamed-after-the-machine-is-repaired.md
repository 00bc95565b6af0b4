# A record stays blamed after the machine is repaired

**Found by** an independent attack on the fix that [names a record that kills its process](a-record-that-kills-the-process-is-never-named.md).

**How it showed.** A memory limit killed three runs on one sound record. With the limit lifted, every run still failed at once, for a day.

**Cause.** `CrashLog` blamed from its files alone, and only a successful stage removed them.

**Fix.** Each death is held against a record once. The run after that tries it again, alone.

**Test.** `KilledProcessIT`.

**Cost.** A record that does kill its process ends every second run, until it is quarantined or replaced.
