# An export deleted a user's converted copy of its file

**Found by** an independent trial of the clients.

**How it showed.** A `.csv` beside an exported file, with the same stem, was gone after the next export.

**Cause.** Any extension passed for an export's.

**Fix.** Only `.jsonl` and `.parquet` do, so that export is refused. A copy with the same stem in the other of these two formats still cannot be told from an export's.

**Test.** `ExportTest.aConvertedCopyOfAnExportedFileIsNotTheExports`.

**Cost.** None.
