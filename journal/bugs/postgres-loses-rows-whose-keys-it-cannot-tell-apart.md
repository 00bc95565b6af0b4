# PostgreSQL lost rows whose keys it cannot tell apart

**Found by** an independent trial of what the product assumes of outside systems.

**How it showed.** A key went from 100 to 1E+2, and its row vanished. Deleting a nested key 0.0 also deleted -0.0.

**Cause.** `numeric` and `jsonb` hold both keys alike, and in one `MERGE` the delete won.

**Fix.** Deletes run first. Two such keys in one version stop the sink by table and key: writers mark new keys, so that costs one more lookup for each. Writing -0.0 as a string would have missed the rows that 0.3.0 wrote.

**Test.** `PostgresSinkIT.aKeyMayBeSpelledAnewButTwoSpellingsAreRefused`.
