# The console's link for the optional key "null" led to the absent key

**Found by** the author of [the fix to `get`](get-cannot-find-the-key-null.md).

**How it showed.** The link showed other rows, or none.

**Cause.** The console could not tell which fields are optional, and only those take the word in quotes.

**Fix.** A version's tables list their `optional_keys`. The button that releases a quarantined record still lacks that for inputs; it sends the record's fingerprint, so it releases no other.

**Test.** `ConsoleIT.theLinkOfAnOptionalKeyThatIsTheWordNullLeadsToItsRow`.

**Cost.** One more field in the answer, if a table has such keys.
