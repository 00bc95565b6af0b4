# An inbox on its own volume was never accepted

**Found by** an independent trial of the clients and connectors.

**How it showed.** Every `submit` failed at the rename.

**Cause.** No rename crosses a mount.

**Fix.** `Storage.canMove` asks first. If the answer is no, the files are checked and copied, and stay in the inbox.

**Test.** `InboxLeftoversTest.filesThatCannotBeMovedToTheUploadsAreCopied`.

**Cost.** None where the rename works.
