# The clients missed a writer in another container

**Found by** an independent trial of the clients.

**How it showed.** Both clients sent half of a file that the command refuses as still open.

**Cause.** A refused read lease proves a writer on a local file system, but the clients took it only as a reason to search `/proc`.

**Fix.** They trust it there, as the command does.

**Test.** `VisibleWritersTest.aWriterInAnotherContainerIsKnownByTheLease`, and a hard link in Python's `test_a_file_is_not_sent_until_its_writer_closes_it`.

**Cost.** None.
