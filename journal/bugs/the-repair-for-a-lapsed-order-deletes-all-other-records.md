# The repair for a lapsed order deleted all other records

**Found by** an independent trial of upgrades.

**How it showed.** The changelog said to send the dropped lines in a confirmed snapshot. That left only those records.

**Cause.** The step did not say that a snapshot must be whole.

**Fix.** It asks for a current dump of the whole input, as do the like steps for CSV, Parquet and folders.

**Test.** None in CI, since only words changed. On a store whose order had lapsed under 0.3.0, the step repaired the dropped line and kept the other records.

**Cost.** None.
