# `bytes_written` let a writer read kept input

**Found by** a reading of the code, in an independent trial of security.

**How it showed.** We sent a record of 60 KB again with guesses at a secret of 24 characters in it. Each four characters that were right made the run's `bytes_written` smaller by 8.

**Cause.** A large record is stored as a difference from its first body, which stays the base through all the guesses. Every token saw the run's sizes.

**Fix.** Only the admin token sees `bytes_read`, `bytes_written` and `saved_bytes`. Rounding would not do, as a writer can pad its record to the edge of a step.

**Test.** `RedactionTest.sizesAreForAnAdmin`.

**Cost.** Those fields are 0 for other tokens, in the console and in commands too.
