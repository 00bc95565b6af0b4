# A job on an H2 file never runs incrementally

**Found by** an independent trial of the comparison of what a job reads, which brought it in.

**How it showed.** A step only made queries, but every `run` was a full one.

**Cause.** H2 opens its file for writing, and rewrites the header as the process ends. No hash tells that from an edit.

**Fix.** Open. To leave out a file that the job has locked would end it, but an edit of the database would then mix rows, which is worse. Three more ways were weighed, and each trades a full run for a wrong row:

- To hash only the bytes that the job has read passes the script, but H2 reads the very header that it rewrites.
- To trust the file as the process leaves it takes every edit during a server's life for the job's own. Today the restart finds it.
- To trust only the job's own writes fails for a job that changes the database's rows. Its calls differ from H2's closing only in the meaning of the bytes.

So the engine cannot tell this job from one whose rows would mix, and it rebuilds.

**Test.** The script is expected to fail. It imitates H2.

**Cost.** A full run in each new process, unless the database is opened read-only.
