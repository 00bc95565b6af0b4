# Older records of one source undid another's

**Found by** an independent trial of where the fixes meet.

**How it showed.** Two sources filled one input, every sync succeeded, and a key had an old value or was back. It took a folder's reload, or two folders' replays in an ordered input, or a replay after a topic or folder beside it had resumed.

**Cause.** `Turns` exempted reloads and ordered inputs, though the last of equal order values wins, and so does a delete without one. It knew no turns of topics and tables.

**Fix.** [One rule](../source-order-and-rewinds.md#several-sources-of-one-input) for all kinds of source and input.

**Test.** `SharedInputTest`, `FolderBesideTableTest`, `SourceRaceTest`, and the reloads of `RandomSourcesTest`, whose model says exactly when one must ask.

**Cost.** A topic or table that shares its input writes marks with each batch, and waits for the others' replays. More replays and reloads ask first, even if the sources share no key.
