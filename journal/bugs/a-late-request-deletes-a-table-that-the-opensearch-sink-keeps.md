# A late request deleted a table that the OpenSearch sink kept

**Found by** an independent trial of the sinks.

**How it showed.** `--table` was narrowed and widened again, and the table vanished afterwards.

**Cause.** The begun checkpoint still vouched for an index that its step would delete.

**Fix.** It vouches only for the indexes that the step keeps.

**Test.** The trial's script. The repository has none yet.
