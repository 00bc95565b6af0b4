# A replay of two sources undid newer files

**Found by** an independent trial of the connectors.

**How it showed.** Two folders filled one input. After a rollback, one order of their replays lost the newest value, and the other brought back a deleted key.

**Cause.** Each source replayed all its files at once.

**Fix.** Folders [take turns](../source-order-and-rewinds.md#several-sources-of-one-input) in the order of the batch log. Where that order is unknown, the replay says so and changes nothing.

**Test.** `SharedInputTest`, and the second folder of `RandomSourcesTest`.

**Cost.** One more mark for each batch. A replay takes two commits for each change of source, and a folder waits for the operator's answer about the others.
