# An independent review of the safety core

The store, HDFS, the cache, the server, the client and the launcher's catch-up were read against the four promises by someone who
had written none of them. Each finding below had a test that failed before its fix. None had been seen in a running system.

| what could happen | why | now |
| --- | --- | --- |
| A process believes a log entry that was never journalled: a wrong version, or a lost batch | The barrier confirmed a slot's *name*. Its bytes were read afterwards, and a client that had just turned back to a deposed NameNode read that one's entry | After a change of NameNode, a barrier comes before any entry is read. Without a change it costs nothing |
| `verify` calls a sound version damaged | It took no pin, and reported files that had expired meanwhile as missing | It pins, as an export does. Both renew a lease of 10 minutes, where an export's was 6 hours, since a holder that dies keeps all later versions too |
| No run ever starts again | An undeclared checked exception, as Scala throws, ended the leader's thread, and the server kept the office | It counts as a failed run, and a thread that ends gives up the office |
| A full disk is never cleaned | Clean-up followed only a run that succeeded, or ten idle minutes, and a leader whose runs fail resigns sooner than that | It follows every run |
| No periodic run for as long as a clock was wrong | The first tick counted from the last version's time, whoever's clock wrote it | No wait is longer than a period |
| Leaders resign one after another | An answer of over 1 MB made ZooKeeper hang up, and the order stayed for the next leader | The asker is sent to the leader |
| Strangers fill a server's heap | Each connection could hold a head of 8 MiB before its token was seen | Four at a time may exceed 32 KiB |
| "Latest" and the status are answered with 410 | A version and a clean-up came between the look at the head and the read | They are read again at the new head |
| A snapshot that was accepted is told that it was refused | A retry was judged against the input as it had grown since | A known id is not judged |

To confirm every entry's bytes with a barrier of its own would have been simpler, but adds a journalled write to each read of the
logs, on the way of every run. It was not built.

**Tests that their author had changed.** The full-disk test demands both outcomes, and so stays sound with its wider range. But it
never looked for the acknowledged batches afterwards; now it does. The models' split lost nothing, since uploads and drafts share
only the version log. But both had one cleaner, while the design lets cleaners overlap. With two they are still safe, in 7.5 and
31 million states.

**Not modelled:** snapshots' borrowed files, adopted uploads, the inbox and the folding of ids. Only the Java tests cover them.

**Left as it is:** a writer's token can make a server hold a receipt of up to 20 MB for each upload in flight.

## A second review, of a day of speed-ups

Another reader went through totals, held rows, shared stages, handovers, the new fingerprint, kept uploads, the one-pass HTML reader,
shuffles in memory, the repair of damaged state, the fix for a NameNode without its journal, the clearing of torn files, and the
backup's halt of clean-up.

**One wrong answer.** After a `</th>` that stands in a `<td>`, or the reverse, jsoup reads the rest of the cell as if it were in the row. The
one-pass reader ignored that tag, so a form or a table after it gave other terms and anchors. Such a page now goes to jsoup. A fuzzer
found it that changes a page step by step and keeps each change that is still tidy. It showed once in 25 million pages, and nothing
differed in 109 million after the fix. Nor did 166,000 pages that slide each construct across the ends of jsoup's buffers.

**Nothing else failed.** The tests of random pipelines, totals, hot joins and hostile storage passed with 400 seeds each, and the new
`RecordKeysTest`, which adds totals and zips on awkward record keys to random pipelines, with 300. The rest was only read:

- The fingerprint's bound holds. NH gives 1 in 2<sup>64</sup>; signed products and the dropped carry each allow a second solution. The
  length comes first and a key ends itself, so no two records are encoded alike.
- A handover that is lost or saved twice changes a set's digest, and the audit refuses the run.
- The launcher renames what it takes for torn. It cuts only ZooKeeper's log, and deletes only a DataNode's folder without a block.

**A test that was wrong:** with 400 seeds, 15 cases of `HostileRunnerTest` found no refusal by the audit. Their jobs send no block after the
maps any more, so nothing was miscounted. The test now goes on stage by stage until no block is left to miscount. It demands a refusal
whenever it struck, and otherwise that the run had ended before that stage. All 400 seeds pass.
