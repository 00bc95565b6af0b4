# Without Perl, the inbox missed a writer on the host

**Found by** the author of [the fix before it](inbox-in-a-container-loses-the-hosts-writer.md).

**How it showed.** In a container without Perl, an open file was taken and later deleted, with 990 lines that nobody had read.

**Cause.** The kernel was asked for a read lease through `/usr/bin/perl`, and no answer counted as "no writer". So it did on 9p, virtiofs and FUSE.

**Fix.** `ReadLeases` calls `fcntl` itself, through JNA, and has a third answer: unknown. Such a file is copied and left in the inbox, so a finished one is still accepted. A writer that breaks the lease raises `SIGURG`, which does nothing, in place of `SIGIO`, which would end the process.

**Test.** `LocalWritersTest.aFileWithoutLeasesMayHaveAWriter` and `aWriterThatArrivesDuringTheLeaseDoesNoHarm`, and the script.

**Cost.** One more library, of 2 MB. On a file system that is not known to have exact leases, inbox files are now copied. Not measured.
