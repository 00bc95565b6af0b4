# One batch over several inputs

**The problem.** In a trial, a run fell between a document's confidential text and its narrower grant, and published the text to everyone.

| option | verdict |
| --- | --- |
| several batches in one entry of the log | not built. Runs, rollbacks and restores count batches, and each would have to learn never to stop inside such a group |
| transactions that are begun and committed | not built. An open one must hold up runs, or time out, and staged files already give a producer time |
| one batch whose parts name their inputs | chosen. It has one id and one number, so no version can split it |

**The content carries the rest.** The plan was a list of inputs in the receipt, and a list of snapshots in the batch. But each input also has its own schema version and order, and a repeat must be parsed in those, years later.
All of that was already in a batch's content, so a joint content just lists each input's own. `Batch.byInput` and `Receipt.byInput` then give the existing code the batches of one input that it knows, and the archive of ids did not change.
One trap: a restore's placeholder has the content of a snapshot, and must delete nothing. So a share is a snapshot only if the batch's flag says so too.

**One upload.** Each input keeps its own `BatchIngestion`, but they share an upload, whose preconditions must all hold at the batch's place. All guards run before any schema is sealed. A batch of one input takes the same path.

**Left out.** HTTP has no single request that carries several files. It would need multipart bodies in the admission of uploads, and staging needs only one request more.

**Cost.** One command accepted a million short lines for each of two inputs in 5.7 s of user time, against 9.5 s for two commands. That is a single try on a busy machine, and the saving is a second start of Java.
