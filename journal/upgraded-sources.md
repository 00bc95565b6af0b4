# Sources after an upgrade

**Partly replaced** by [A replay or reload is one batch](one-batch-reloads.md).

**The problem.** Three fixes made sources take more than 0.3.0 did, or promised to leave out more: filling in a new field, folders such as `event=mail.open`, and reloads that respect skips. Each relied on marks of format 7. An independent trial made the same histories with 0.3.0, and each time old records replaced newer ones.

**The rule.** A source of format 6 goes on from where it was, and takes nothing old over newer data or over a skip unasked.

We had written that skips left no trace in format 6. That was wrong. Receipts last for ever, a rollback's names the batch that it returned to, and the id of a source's batch has its step. A replay or reload dropped a file's mark and a skip kept it, so a mark that only undone batches wrote is that of a skipped file.

| option | outcome |
| --- | --- |
| Stop a table's source that cannot fill in a field safely | Rejected. The only way on is a reload, which deletes the very records that the stop protects. It goes on, and logs what may lack the field. |
| Read the table's schema version from its receipts | Not needed. It would only spare a harmless read of all rows. |
| Have a folder's reload ask after any rollback under 0.3.0 | Rejected. It asks after replays too, and consent would still take the wrong file. Kafka does this, since it had no marks. |
| Compare an ignored file with the newest taken file | Rejected. An object's stamp has no time, and other writers have newer records too. The time of the source's last batch is always there. |
| Stop a source whose upstream has an earlier format | Rejected. Its consumer would stay behind just the same, and reading needs no write. |

No option was measured, since none is on the path of an ordinary batch.
