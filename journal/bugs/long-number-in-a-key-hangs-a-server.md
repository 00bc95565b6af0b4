# One long number in a key kept a core busy

**Found by** an independent trial of reading and access.

**How it showed.** Four reads with keys of 8 million digits kept a server busy long after their clients had gone.

**Cause.** Parsing a decimal takes quadratic time, and a key had no limit on its digits.

**Fix.** A number in a key may have 10,000 characters, and a key in JSON 200,000 tokens.

**Test.** `FieldTextTest.aKeyThatWouldTakeLongToParseIsRefused`.

**Cost.** A larger key can only be read with its whole table.
