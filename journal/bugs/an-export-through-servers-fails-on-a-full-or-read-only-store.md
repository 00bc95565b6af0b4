# An export through servers failed on a full or read-only store

**Found by** an independent trial of reading and clients.

**How it showed.** `export URL` tried to pin its version for two minutes, and failed, while the server answered every read. So did Python's `arrow`.

**Cause.** A pin is a write, and the first was required.

**Fix.** Each server is asked once for a pin, and the export goes on without one. If the version then expires, the download fails with `EXPIRED`.

**Test.** `ExportDownloadTest.aStoreThatTakesNoPinIsExportedAllTheSame` and `test_arrow_does_without_a_pin`.

**Cost.** None.
