# A poison record with a long key is not named

**Found by** an independent trial of the operator's tools.

**How it showed.** For a key of over 300 characters, or with an optional field, the printed command had the word `KEY`, and nothing else told which record it was.

**Cause.** Keys in messages are cut, and `quarantine` took only whole keys.

**Fix.** The command has a hash of the key instead. `quarantine` looks for it among the pending keys, and then among the kept ones.

**Test.** `TargetContract.thePrintedCommandFindsAKeyThatIsTooLongToPrint`.

**Cost.** For a record that is not pending, the command reads all of the input's keys.
