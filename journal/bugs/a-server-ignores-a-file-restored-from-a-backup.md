# A server went on reading a damaged file that had been replaced

**Found by** independent trials of the local disk and of the operator's tools.

**How it showed.** A damaged file was replaced by a backup's with `rsync` or `mv`. `verify` passed, and the server still answered 500 for as long as anyone asked.

**Cause.** `SharedFiles` kept the old file open. Only a read that threw made it open the name again, and a failed checksum did not.

**Fix.** A failed checksum drops the open file, and the read is repeated once on what the name then holds.

**Test.** `SharedFilesTest`, and the scripts `a-server-ignores-a-file-restored-from-a-backup.py` and `repaired-file-stays-damaged-on-a-server.py`.

**Cost.** One more open and read before damage is reported.
