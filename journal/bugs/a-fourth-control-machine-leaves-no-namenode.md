# A fourth control machine left no NameNode

**Found by** an independent trial of clusters of `node`s.

**How it showed.** After `control4` was appended and the cluster restarted, both NameNodes were on machines without their images.

**Cause.** By default they run on the last two control machines.

**Fix.** `cluster new` writes their hosts into the description. The default stays, since existing clusters of four or more depend on it; there, `node` refuses a description that moves a NameNode away from its disk, and gives the line to add.

**Test.** Two tests in `MachinesTest`.

**Cost.** None.
