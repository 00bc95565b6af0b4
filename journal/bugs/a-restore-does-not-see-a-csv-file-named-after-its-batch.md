# A restore did not see `ID.csv`

**Found by** an independent trial of the manual, by a new user.

**How it showed.** `restore --batches` said that the batch needs its files, and offered `--skip`.

**Cause.** The command had its own list of extensions, which lacked those of tables.

**Fix.** It asks `SourceFormat`. Each shorter name counts, since an id may itself end in `.csv`. A `.txt` file yields to any other, as it may be a note.

**Test.** `RestoreFileNamesTest`.

**Cost.** None.
