# A refused snapshot showed a writer an unpublished key

**Found by** an independent trial of reading and the clients.

**How it showed.** The refusal of an old snapshot named another writer's key and its order value.

**Cause.** The example was part of the refusal, which is stored and sent to any writer.

**Fix.** The example goes to the log.

**Test.** `qa/defects/access/a-refused-snapshot-shows-a-writer-an-unpublished-key-and-value.py`.

**Cost.** An admin who submits through a server must look in its log.
