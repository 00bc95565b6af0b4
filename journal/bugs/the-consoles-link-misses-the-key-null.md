# The console's link for the optional key "null" led to the absent key

**Found by** the author of [the fix to `get`](get-cannot-find-the-key-null.md).

**How it showed.** The link showed other rows, or none.

**Cause.** The console could not tell which fields are optional, and only those take the word in quotes.

**Fix.** A version's tables list their `optional_keys`. So does each quarantined record, since the button Release had the same fault: it named the absent key, and released nothing.

**Test.** `ConsoleIT.theLinkOfAnOptionalKeyThatIsTheWordNullLeadsToItsRow` and `aRecordWhoseOptionalKeyIsTheWordNullIsReleased`.

**Cost.** One more field in the answer, if a table or an input has such keys.
