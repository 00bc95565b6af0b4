# Large quarantined records

A quarantined row used to hold its whole body, so that compaction, clean-up and backups needed no new code. But the records that get
quarantined are often the largest ones. An independent review found three ways in which that exhausts the heap:

| case | heap | why it failed |
| --- | --- | --- |
| list or release 40 pages of 8 MB | 512 MiB | A merge of the set's segments holds one row of each, and each run had written its own segment. |
| any run, after one of those pages was deleted | 512 MiB | The same merge became overdue. It is sized by compressed bytes, so it took in all 40 segments. |
| set aside one page of 100 MB | 1 GiB | The body was copied into a sort buffer, a block and a segment, although the map had read it in place. |

All three now pass with the same heaps. The options below were weighed by reasoning, and only the chosen ones were built.

## Where the note goes

A body of 1 KiB or more now goes to a [blob file](blob-files.md) of the quarantined set, through the code that live records use. That code
takes the end of a row for the body, and the row ended with the note that says why and since when the record is set aside.

| option | why not, or why |
| --- | --- |
| Leave the order, and put the note into the blob file with the body | No digest would change. But the console's list would unpack every body, and so would each resent page. |
| Let the row point into the live set's blob file | Quarantining would copy nothing, but a file would have two sets that count its bodies and move them. |
| **Put the note before the pointer** | Chosen. Only printing, releasing and `verify` unpack a body. Small rows keep their layout. |

The sieve now sends keys and references, and the step that needs a body reads it. A body still passes through a sort buffer if its batch
cannot be read in place, as an archive cannot. It does so on its way to the maps too, and the page of 100 MB is set aside from a `.gz` with the same 1 GiB.

The price is that two copies of a body no longer cancel. A rollback, or a deployment that catches up, copies a quarantined body again unless both states
have the same pointer to it.

## Stores that have the bodies inline

A segment does not say how long its rows are, and 8 MB of one letter compress to almost nothing. So a note in the state lists the quarantined sets that are known to
have no large rows, and no other quarantined set is merged. A run first upgrades such a set, and the version that a rollback goes back to. It reads one segment at a time,
twice: once to add up the weights of the large rows by their hashes, and once to write those that remain. A new store does this once too, and finds nothing to move.

We let `e80d6dd2` write the second case above until its runs failed. With a heap of 256 MiB, that store was then listed, run, rolled back to an inline version,
backed up and verified, and all its 49 records were released in one run.

The set of an input that the job no longer declares stays as it is until a job declares it again, since only the job knows where a key ends.

**What we missed.** At first the log's format stayed at 2, so `e80d6dd2` still opened an upgraded store. An independent review let it drop two quarantined
records with a snapshot. It retracted their rows but not the count of their bodies, and `verify` called the store damaged from then on, even after a full run.
Log entries now have format 3, at which that build stops.

## Who sees why

The same review found that the reason of an automatic quarantine quotes the job's exception, which often quotes the record, and that the read token saw it.
So did the last failure in `status`, the failure of a deployment, and the answer to a failed `run`. Run reports and `explain` name group keys, which can be any field.

To write messages without the exception's text would take from the admin what is most needed, and would not mend the reasons that stores already hold.
So the server withholds these texts from other tokens as it answers. It does so whatever the error's code, because an unexpected failure may wrap one of the job's.
