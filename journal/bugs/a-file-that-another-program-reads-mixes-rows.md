# A file that another program reads mixes rows (open)

**Found by** a review of the limits that the comparison of what a job reads had left.

**How it showed.** A step started a program that read a file by itself. The file was edited, and a version had rows of both contents.

**Cause.** Only the JVM's calls are seen. The same holds for native code.

**Fix.** Open. Nothing in the JVM tells what another process reads, and its arguments need not name it. To rebuild in each run of a job that can start a program would end it, but many libraries start one as they load, only to ask about the machine.

**Test.** The script is expected to fail.

**Cost.** None.
