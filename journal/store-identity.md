# A store's identity, and the takeover

## The problem

Twelve bugs had one cause. The secret, the clock's jump and the path told stores apart, in six mixtures, and nothing stopped an old store once its copy was in use.

## The identity

| option | result |
| --- | --- |
| A new field in the charter | Lost: 0.3 refuses unknown fields, so a backup before an upgrade would be no way back. The field `lineage` holds it. |
| A plain copy draws a random identity at its first write | Lost: two servers that start together would disagree, and connectors start before that write. It is a hash of the marks, which all can read. |
| Every spoilt mark makes a new identity | Lost: `chown -R` spoils marks, and Kubernetes may do that at each start. The same inodes, unmodified, keep the identity. |
| Connectors go by the identity alone | Lost: a volume's clone has its original's inodes, and only its path differs. So the real path counts too. |
| Read the charter at each confirmation | Lost: a read for each request. The stamp of the last confirmed slot is at hand, and only a mismatch reads the identity and that entry's `writer`. |

A clone of a volume that is mounted at the same path stays indistinguishable, until the operator touches its marks.

## The takeover

It catches up, seals the old batch log, catches up again, names the successor in a second seal, and opens the new store. The second seal lets a failed takeover move to another place, and refuses a second successor.

| option | why not |
| --- | --- |
| Seal at the new store's first batch | A rehearsal would stop the live store. |
| Go on without a seal if no old server answers | A frozen server, or a `submit` from cron, still confirms batches. |
| A flag file as the seal | It races with a commit. An entry of the log does not. |

The cost: the runbook has one more option, a takeover checks the store twice, and a commit on a file system takes two more looks at a file. None of this was timed.

## What leaves no trace

Three kinds of copy leave no trace in the store: a disk that is rolled back to a snapshot, files that are written over their original on HDFS, and a copy of a store that only release 0.1 has published.
To notice them, the publisher keeps a note of the last number in `$XDG_STATE_HOME/deltaforge`, by default under `~/.local/state`. Keep that folder writable, off the store's disk, and for a container on a volume.
If the note was rolled back too, or another machine, user or path publishes next, numbers are reused, and only the versions' ids tell followers so. To avoid that, use `restore`, or on a local disk `touch STORE/logs/original-*`.
