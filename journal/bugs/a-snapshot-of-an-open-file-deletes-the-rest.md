# A snapshot of a file that was still open deleted the rest

**Found by** an independent trial of the documented limits.

**How it showed.** A dump was submitted at 70 of its 100 records. The snapshot deleted 29, and published 12 for 123456.

**Cause.** Only the inbox, URLs and sources asked for writers, or compared a file after reading it.

**Fix.** `OpenFiles` asks for the writers of every local file of `submit`, and `FileState` compares its size and time afterwards. The clients compare them before they send the last bytes, so the server never has a whole request. They find writers in `/proc` by the file's name, and so miss one in another container.

**Test.** `RemoteFilesTest.aLocalFileIsRefusedUntilItsWriterClosesIt` and `aLocalFileThatChangesWhileItIsReadIsRefused`, `ClientTest.aFileThatChangesDuringItsUploadNeverArrivesWhole`, `aFileIsNotSentUntilItsWriterClosesIt`, and their likes in Python.

**Cost.** A whole file that its writer has not closed is refused too. Every `submit` of local files loads JNA, and searches `/proc` where Linux grants no lease. A client searches it for each batch of files.
