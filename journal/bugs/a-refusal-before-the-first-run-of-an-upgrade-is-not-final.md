# A refusal before the first run of an upgrade was not final

**Found by** an independent trial of the latest repairs of ingestion.

**How it showed.** This build served a store of `c24ba823`, and had not published yet. A snapshot passed a frozen server, and the next one refused it. The first woke up and accepted it, which undid later batches.

**Cause.** No refusal was noted until the deployment log had this release's format, to spare the earlier release. The first accepted batch had shut that out already.

**Fix.** A refusal is also noted if the batch log's last entry has this format, or if its sender says that it is a retry, which only this release's servers hear.

**Test.** `RefusalsAtAnUpgradeTest`, and the script of this name.

**Cost.** The refusal of a retry shuts out an earlier release. A refusal that comes before all other writes of this release, and is not marked as a retry, is still not noted.
