# Electing the leader through the store

A store on a bucket has no ZooKeeper. And ZooKeeper asked the wrong question: a leader that had lost the storage kept its session, and so the lead, until a watchdog of its own fired after 36 s.
That watchdog could not be quicker, because one server cannot tell its own outage from a NameNode's failover.

No commit relies on the election, so it only has to be quick, cheap and calm.

| option | why, or why not |
| --- | --- |
| A lease that the leader renews every 2 s | 43,000 writes a day, each with a block on HDFS. A full disk would end it, and with it the clean-up that frees the disk. Every outage of the storage lets it lapse. Not built |
| Probes between servers alone, and a term in the store | Two servers that cannot reach each other depose each other for ever. Not built |
| **Probes, and a challenge through the store** | Chosen |

Followers call the leader three times a second. If its port refuses them after it has answered, they claim the next term at once. If it is silent for a second, or says that its storage is, a follower creates an empty file,
which the leader deletes at its next listing. Only a challenge that stays for 3 s lets the follower claim. That one rule covers four cases:

- A frozen leader, and one without the storage, cannot answer.
- A leader behind a broken link answers, and stays.
- While the storage is down for all, nobody can challenge. A follower that has just seen an outage gives an audible leader 10 s more, since its client may find the new NameNode later.
- A copy of the store lists the original's servers, which never answer there. So it elects its own leader, without the ZooKeeper path that a copy used to need.
  A backup in its original's place was the exception: a server that still ran on the original answered there, and kept the lead. So the folder is named after the store's lineage.

A server that has lost the lead waits 10 s longer before it deposes another, and goes last.
An independent review found that this is not enough, since it lasts 30 s: a pause of 5 s every few minutes, for garbage or a throttled listing, moved the lead and restarted a long build each time.
So the time to answer now grows by a quarter of the work's age, as an executor's does, up to 30 s. A tick of under 4 s gets nothing more. Doubling the time after each false suspicion would have slowed the failover of ticks too.

All files are empty, with their content in their names. So one listing reads everything, and no write needs a DataNode or a free block. At rest the leader makes one listing a second and each follower one in 10 s, and nothing is written.
That is why a lone server does not elect unless asked to.

## What it replaced

Six classes for ZooKeeper and the storage's watchdog, and Curator and ZooKeeper's client in the server. The new code is about as long.
The last failure of a run is now forgotten if all servers restart, as it always was for a lone server. The list of failed runs is in the store, and stays.

We first gave the election an encrypted channel and a secret of its own. Uploads needed the same between other processes, so both now share one, whose key includes the write token.

[The page on the standby](standby.md) has the measurements.
