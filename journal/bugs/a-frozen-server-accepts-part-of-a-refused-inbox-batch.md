# A frozen server accepted part of a refused inbox batch

**Found by** an independent trial of clients' requests under faults.

**How it showed.** A snapshot was refused for one file, which the operator took out. A late copy accepted the rest, over a later batch.

**Cause.** A refusal was kept under the files' contents, but a takeover names only paths.

**Fix.** It is also kept under the paths and the call's id, even if files were missing or still open.

**Test.** `LateCopiesTest`, story `INBOX`.

**Cost.** With curl, a corrected takeover needs a new `call` or a new id.
