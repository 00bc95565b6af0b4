# `get` could not find the key "null"

**Found by** independent trials of the core and of reading. `get-shows-other-rows-for-the-key-null` shows the same bug.

**How it showed.** For a key of type `Optional<String>`, no spelling found the string null.

**Cause.** `FieldText` took that word for the absent value, and knew no quoting.

**Fix.** In an optional field, the word null in quotes stands for itself with one pair less. Every other text means what it did, and every string can be asked for. `quarantine` and `release` share the code.

**Test.** `FieldTextTest`.

**Cost.** None.
