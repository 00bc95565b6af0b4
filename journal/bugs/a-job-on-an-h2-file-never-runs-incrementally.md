# A job on an H2 file never runs incrementally

**Found by** an independent trial of the comparison of what a job reads, which brought it in.

**How it showed.** A step only made queries, but every `run` was a full one.

**Cause.** H2 opens its file for writing, and rewrites the header as the process ends. No hash tells that from an edit.

**Fix.** Open. To leave out a file that the job has locked would end it, but an edit of the database would then mix rows, which is worse.

**Test.** The script is expected to fail. It imitates H2.

**Cost.** A full run in each new process, unless the database is opened read-only.
