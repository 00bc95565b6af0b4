# A frozen server repeated a reload or a skip

**Found by** an independent trial of clients' requests under faults.

**How it showed.** A late `--reload` put old files over a newer batch. A late `--skip` ended the pause of a later rollback.

**Cause.** A sync had no id, and named no state.

**Fix.** A choice names [a revision](../late-copies.md), and the store keeps it until it is spent. The batch that carries it out has its id.

**Test.** `LateCopiesTest`, stories `SOURCE_RELOAD`, `SOURCE_SKIP` and `SINK_RELOAD`.

**Cost.** One more read and two more commits for each choice. curl must send a header.
