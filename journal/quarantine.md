# Quarantine

In version 0.1 one page that exhausted the heap failed every run until somebody deleted it, and the crawler's next visit brought it back.
The options below were weighed by reasoning and by tests. Only the chosen ones were built.

## What a quarantine means

| option | why not, or why |
| --- | --- |
| Skip the record inside the failing task | A version would depend on which machine had run out of heap, and `verify` could not reproduce it. |
| An ordinary delete, with the body saved elsewhere | The crawler sends the page again, so every run fails once more. A delete also races with a mended page. |
| A permanent list of banned fingerprints | A stale quarantine would have a lasting effect, and bodies would pile up after their keys had moved on. |
| **A third state of a key**: absent, live or set aside | Chosen. It is a function of the log alone, and a resent page costs one lookup. |

The sieve normally looks only at a key's last line. That is not enough here: "quarantine A, upsert B, upsert A" leaves A live, whereas
"quarantine A, upsert A" leaves it aside, and the answer must not depend on where runs fall between those batches. So the few keys that are
set aside, or that a pending batch names, replay all their lines (`KeyHistory`). For the same reason, the keys of batches before a pending
snapshot are scanned while anything is in quarantine. Damage in those batches is ignored, since a snapshot is the documented way past it.

A quarantined row is the record's own row plus a short trailer, in the kept set `input/NAME/quarantined`. Compaction, clean-up, backups and
the audit therefore needed no new code. Large bodies [have since moved to blob files](quarantined-bodies.md).

**A wrong guess.** We assumed that no key is ever in both sets, and looked in the quarantined set only for keys that were not live.
A rollback restores the quarantined set directly but the live set through deletes, so a run can start with a key in both. Once the random
histories included rollbacks, 4 of 30 seeds failed. Now every pending key is looked up, in those lanes that have quarantined records.
Resending 200,000 unchanged pages cost a median of 0.09 s of CPU with nothing set aside, in both of two series of seven runs. With 100 pages set aside
the medians were 0.23 s and 0.08 s. The machine was heavily loaded, so this only bounds the cost, at under a microsecond a line.

## A damaged file of quarantined records

Without a backup, such a file had no way out: `release --all` must read it to name the keys. A snapshot alone must not replace it, since that would publish records which an operator withheld.
But a release of all records is consent to just that. So after a snapshot that resets the order, `release --all` also names the empty key, which stands for every key, and a run that meets the damage drops the set.
Only the list of withheld keys is gone. If the file comes back and a run publishes the snapshot before the release is accepted, that release frees nothing, and must be repeated.

## When the server accepts the batch

The obvious order is to accept a quarantine at each failure and run again, up to a limit. But when the fault is the environment's and every
record fails, that leaves a full quota of healthy records set aside, to vanish from the index as soon as the fault is repaired.

So the run is first tried *as if* the failed records were quarantined. The batches are accepted only once that succeeds within the limits, and
the result is committed as it is, unless another batch was accepted in between. The price is that a run above the limit finds its bad records
again at every retry, and that under steady traffic a run with a new bad record is computed once more.

The limit applies to the total in the resulting state, not to one run. With `--every now`, a limit for each run would let a bug drain the
index one small batch at a time. A total also needs no counter that a restart or a new leader could lose.

An independent review found that a run which had been overtaken still accepted its quarantines, and so removed a record that the
other server had mapped and published. A run now looks at the head first. Only a version that is published between that look and the
batch can still suffer this; the batch is then visible, and a release undoes it.

## A retraction that fails

A record that is being retracted is already on its way out, so there is nothing to set aside, and quarantining its key would remove the good
record that replaces it. The run becomes a full one instead. Saving each record's mapped rows would avoid that cost, and
[was rejected earlier](retraction.md).

## Poison to the old job and the new one

A single `run` builds a new deployment over the pending batches, and a build quarantines nothing. So a record that both jobs fail on ended a sound deployment.
To run the old job first, as a server does, would quarantine a record that the new job was deployed to read. Now the old job runs only once the build has met a poison record,
and the build is repeated if that run has quarantined any. That is 30 lines, and in this case a second build.
