# Zones

**Problem.** HDFS knew no racks. Each of the 35 triples of seven workers held all replicas of some block that cannot be recomputed, and after such a loss the status said healthy.

**Choice.** The description gives hosts their zones, and `ZoneMapping` tells the NameNodes. Hadoop's default placement then uses two zones for each block.

These options were rejected by reasoning, and not measured:

- `TableMapping` goes by address. A replaced machine keeps only its name, and would fall into a default rack that passes for a second zone.
- `BlockPlacementPolicyRackFaultTolerant` wants one replica in each of three zones. Until HDFS gives a lost zone up, a write could get only two, and a batch needs three.
