# In a container, the inbox missed a writer on the host

**Found by** an independent trial of the fixes to sending data.

**How it showed.** Producer and `submit` had one user id and two namespaces of processes. An open file was taken and later deleted, with 990 lines that nobody had read.

**Cause.** `/proc` does not show processes outside the container, and the submitter's own files were trusted.

**Fix.** `ReadLeases` asks the kernel for a read lease, which it refuses while any process has the file open for writing. That also finds root, and a writer by `mmap`. Java 17 cannot make the call, so it went through Perl, [until that proved a bug of its own](inbox-in-a-container-without-perl-loses-the-hosts-writer.md). The other choice, never to take a file over in a container, would copy every big batch there.

**Test.** `LocalWritersTest.aWriterThatProcDoesNotShowIsFound`.

**Cost.** One short process for each local batch from the inbox. Not measured.
