# A plug-in below the working folder made runs elsewhere full

**Found by** an independent trial of what a job is seen to read.

**How it showed.** A step loaded a jar by its absolute path. After a run in a folder above it, a run in another folder was a full one.

**Cause.** A URL does not show how the job named the file, and `noteResolved` took one below the working folder [for relative](a-relative-xml-file-is-tied-to-the-first-working-folder.md).

**Fix.** It stays absolute if a parameter or a literal names it so, or a folder above it that lies below the working folder, and none begins the relative path (`NamedPaths`).

**Test.** `RedeployTest.oneThatTheJobNamesInFullKeepsThatName`, and the script.

**Cost.** None. A path that is computed in another way is still taken for relative.
