# Noisy pages and a lost zone on 30 machines

**The questions.** On one machine the workers share caches, a page cache and a loopback network, and no zone can really vanish. So only separate machines can answer these:

1. What does a GB of noisy pages cost all daemons, when each worker has one core and takes Kestrel's 11 GB, in WARC and in JSON Lines?
2. Do the backlog and the disks level off in half an hour without a pause, with caches of 6% of the store?
3. Is a zone's loss with its disks harmless under that load, also while HDFS copies blocks?
