# A frozen server deleted the export that had replaced its own

**Found by** an independent trial of Spark and HDFS.

**How it showed.** A server froze near the end of an export. Another repeated it and confirmed 40 tables. When the first woke, none was left.

**Cause.** It moved whatever it found aside, without knowing that it had been replaced, and deleted that when it failed.

**Fix.** Every rename of a table's folder goes through one hidden folder of the export, which a later export renames away before it does anything else. An export that fails during the swap puts the earlier tables back.

**Test.** `ExportFolderTest`, which pauses or fails an export at each step.

**Cost.** One more rename for each table; not measured. Two exports that begin at the same moment may both stop.
