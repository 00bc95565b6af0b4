# The repeat of a folder with `_day=1` got the wrong advice

**Found by** an independent trial of the fixes to the store and to sending data.

**How it showed.** After the upgrade the repeat reads more, and is rightly refused. But the message said not to use a new id, which is the only way to get those records in.

**Cause.** The message was older than [that fix](underscore-partition-folders-give-an-empty-batch.md).

**Fix.** It names this case.

**Test.** The script.

**Cost.** None.
