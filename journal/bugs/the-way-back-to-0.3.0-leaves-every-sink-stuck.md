# The way back to 0.3.0 left every sink stuck

**Found by** an independent trial of upgrades.

**How it showed.** After one delivery by the new release, the sinks of a restored 0.3.0 failed at the field `home`, also with `--reload`.

**Cause.** A checkpoint lies in the target, which a restore does not put back, and 0.3.0 refuses fields that it does not know.

**Fix.** The upgrade step says what to drop. In PostgreSQL and Iceberg the checkpoint suffices. In OpenSearch it does not, since 0.3.0 takes indexes with the new aliases for foreign ones.

**Test.** None in CI, since only words changed. The step ran on all three targets with 0.3.0, followed by a delivery and a second upgrade.

**Cost.** Going back reloads each target, and OpenSearch has no index meanwhile.
