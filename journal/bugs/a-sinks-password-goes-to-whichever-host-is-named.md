# A sink's password went to whichever host was named

**Found by** an independent trial of the documented limits.

**How it showed.** A sink was added again under its name for another host, which got the database's password.

**Cause.** The environment tied a password to a name alone.

**Fix.** A connector gets its password only if `…_PASSWORD_FOR` has its URL, and any URL among its options. The whole URL counts, since a parameter can name another host or turn TLS off.

**Test.** `PostgresSinkIT.aPasswordGoesOnlyToTheUrlThatItIsMeantFor`.

**Cost.** An upgrade step, and a restart when a URL changes.
