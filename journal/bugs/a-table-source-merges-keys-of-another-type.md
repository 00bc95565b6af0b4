# A table source merged keys of another type

**Found by** an independent trial of the connectors.

**How it showed.** The keys `"7"` and `"007"` became one record in an input with a `long` key, and the delete of one removed both.

**Cause.** Only the names of the key's fields were compared.

**Fix.** A key's field needs its column's type at every depth, or one that keeps its values apart.

**Test.** `SourceRewindTest.aKeyOfATypeThatCouldMergeTheTablesKeysIsRefused`.

**Cost.** A text key that only ever held plain numbers can no longer fill a number.
