# Zones

**Problem.** HDFS knew no racks. Each of the 35 triples of seven workers held all replicas of some block that cannot be recomputed, and after such a loss the status said healthy.

**Choice.** The description gives hosts their zones, and `ZoneMapping` tells the NameNodes. `BlockPlacementPolicyRackFaultTolerant` gives each replica its own zone.
The writer of a source-of-truth file counts zones as well as replicas, because placement is only a wish: with two zones out of reach, HDFS puts all three replicas in the third (`ZonesIT`).
A description that could not spare any one zone, or any one worker, is refused.

| option | why not |
| --- | --- |
| Hadoop's default placement, which we had first | It puts two replicas in one zone, so after that zone's loss one more disk loses data. We had feared that the other policy would write only two replicas while a zone is away. That guess was wrong: it falls back to two zones. Its price is two hops between zones for each block, instead of one |
| `TableMapping` | It goes by address. A replaced machine keeps only its name, and would fall into a default rack that passes for a second zone |
| two zones | One has the journal's majority, and so may be the only holder of the newest edits |
| leaving `uploads/` out of the lost files | Accepted batches lie there until they are published |

`ZoneLossIT` sends `wget`'s archives through a cluster that loses the active NameNode's zone with its disks, and compares the tables with a rerun.
