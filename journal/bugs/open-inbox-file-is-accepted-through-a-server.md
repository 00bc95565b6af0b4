# An open inbox file was accepted cut short through a server

**Found by** an independent trial of the clients and connectors.

**How it showed.** `submit SERVERS STORE/inbox/day` accepted 10 of 1,000 lines and spent the id, where `submit STORE` refuses.

**Cause.** A local path is uploaded, and nobody looked for its writers.

**Fix.** The command looks for them first, for each file that lies in a local store's inbox. Other files may be open, as a flushed temporary file is.

**Test.** `TargetContract.anInboxFileThatIsStillOpenIsRefused`, through a server.

**Cost.** One look at all processes for such a batch. Not measured. The Java client, which knows no stores, does not look.
