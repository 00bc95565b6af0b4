# The console counted changed rows as removed

**Found by** an independent trial of the clients and connectors.

**How it showed.** 500 rows of a table with a decimal key had changed, and the console said "0 changed, 0 added, 399 removed". The feed was right.

**Cause.** The console reads the first 400 lines of a difference, and assumed that those of one key are together. With a decimal in the key, all removals come first.

**Fix.** If the lines that it has read are in that order, and there are more, it gives no counts. It says that the old rows may have replacements further on.

**Test.** `ConsoleIT.norDoesItCountChangedRowsAsRemovedIfTheirKeyIsADecimal`, and the script of this name.

**Cost.** A true deletion of over 400 rows gets the same caption, since the console does not know a key's types.
