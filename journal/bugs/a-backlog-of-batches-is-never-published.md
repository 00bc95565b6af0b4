# A backlog, or many tiny runs, stopped all runs with "Too many open files"

**Found by** independent trials of the core and of local disks. `a-backlog-of-batches-stops-every-run`, `tiny-runs-leave-too-many-files-to-run` and `small-runs-leave-too-many-files-for-a-full-run` show the same bug.

**How it showed.** Under a limit of 1,024 open files, no run could publish 1,300 pending batches. Nor could one pass over a store of 2,000 partitions after 1,200 runs of one record.

**Cause.** A task's `SegmentReader` kept every file open that it had read. A worker's disk cache kept 2,048 open, whatever the limit.

**Fix.** A reader has four files of its own, and borrows more from an allowance of the whole process, a sixth of its limit. Beyond that it closes the file that it used longest ago. The disk cache and prefetching take shares of the limit too.

**Test.** `OpenFilesTest`.

**Cost.** A task that needs more files than it may keep open opens some again; not measured. Compaction still does not join small neighbouring segments.
