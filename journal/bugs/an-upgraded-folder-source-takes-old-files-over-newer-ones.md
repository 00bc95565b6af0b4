# An upgraded folder source took old files over newer ones

**Found by** an independent trial of the upgrade from 0.3.0.

**How it showed.** 0.3.0 ignored `event=mail.open/`. The first read took that folder's old files on top of newer values and deletes.

**Cause.** Any file without a mark counted as new.

**Fix.** Until `/folder` is first marked, such files are made late, so the source stops and asks. A file is still taken if it is newer than the source's last batch and the input has no other writer.

**Test.** `UpgradedSourcesTest.anIgnoredFileThatMissedItsTurnNeedsAChoice`.

**Cost.** One choice by the operator, and one more listing in each read until the source's first batch after the upgrade.
