# Slices and full disks

Independent trials showed three ways in which slices met a full disk and never got past it.

## The size of a slice

A slice's size came from the bytes of its records. What the maps emit can be a thousand times that, and only Spark reported its free room.

| option | verdict |
| --- | --- |
| Drop the floor of a 64th | A disk that something else has filled would cut a run into thousands of slices. It does nothing for wide maps, or without Spark |
| Predict the shuffle from the last run | A first build has no last run |
| Shrink after a failure | Chosen. It needs no estimate |

`SliceSizes` quarters the size, three times at most. Failed tries then cost a geometric series. Nothing is remembered, so room that comes back is used at once.
A slice can also be larger than the whole, if it lacks rows that limit a join. So work that began in slices is last tried in one piece.
A full scratch disk is known by the system's message, as the store's is. That decides only how to try again.

## The files of failed tries

The first idea was to delete what no checkpoint names. That can lose data: a rival may be about to commit those files, and tasks on other machines choose the names.
A folder for each try would change what clean-up assumes of every draft. Abandoning the whole draft is already safe against rivals, so the only question is when.
It is when the bytes after the last checkpoint exceed those before it. A draft then stays within about twice its slices, and a long build outlasts many failures.

## `verify`

Slices need state between them, which all workers can read. A draft would be swept by the next version, so the state lies on a branch that is never published, and has no checkpoints.
A run in one piece is the better check, since it retracts nothing and writes nothing. So only the scratch disks make `verify` take slices, and `run-bytes-per-core` does not.
A store that is read-only or in an earlier format is verified in one piece. So is one whose slices would take over half of its free room, which batches need.

## Still open: poison records in a sliced build

Each new quarantine makes a build forget its mapped shares. We tried to defer such records in mapping slices too, as `DeferredRecords` does for batches, with their places kept so that no other record changes its share.
The tables' random tests passed, but 30 poison records still took about 150 workflows for 26 slices: deferring worked only in the first share.
The likely cause is that later shares find changed keys through the fingerprints, which an unmapped record lacks, so its quarantine changes nothing. That attempt was dropped. The next should have those slices look in the kept records.
