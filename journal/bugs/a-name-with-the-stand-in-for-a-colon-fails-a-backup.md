# An inbox name with the stand-in for a colon failed a backup

**Found by** an independent trial of [the fix for colons](verified-backup-cannot-be-restored-onto-hdfs.md).

**How it showed.** While an inbox file with U+F03A in its name was pending, `backup` from HDFS to a local disk failed. Clean-up could return the file as `unaccepted-…`.

**Cause.** The batch named the file with that character, and a listing of HDFS with a colon.

**Fix.** The name under which a file or folder is taken has an underscore there. Names inside a taken folder cannot change, and [are still a lead](../leads.md#operating).

**Test.** `TakenNamesTest`.

**Cost.** Such a file comes back with the underscore, if its batch is never accepted.
