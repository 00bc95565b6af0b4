# A team's own Spark rebuilt every step that uses Jackson

**Found by** an independent trial of Spark and HDFS.

**How it showed.** With `SPARK_HOME`, an edit of another step in `define` made a full run.

**Cause.** Shading also renames strings that start like a relocated package, and so the rules that recognise the job's libraries.

**Fix.** No string in `Libraries` starts so.

**Test.** `LibrariesTest`.

**Cost.** None.
