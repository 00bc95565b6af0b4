# After an upgrade a record passed by the job's check

**Found by** an independent trial of the documented limits.

**How it showed.** The guard refused an old job. A record that its check forbids was accepted, and later published.

**Cause.** The stand-in for the job had no checks, and nothing ran them later.

**Fix.** A deployment records which inputs have checks, and for older ones the jars are searched. A stand-in takes no batch for such an input.

**Test.** `StandInsTest.anInputWithACheckTakesNoBatch`.

**Cost.** Those uploads get 503 until the job is deployed again.
