# A file that another program reads mixes rows

**Found by** a review of the limits that the comparison of what a job reads had left.

**How it showed.** A step started a program that read a file by itself. The file was edited, and a version had rows of both contents.

**Cause.** Only the JVM's calls are seen. The same holds for native code.

**Fix.** Nothing in the JVM tells what another process reads, and its arguments need not name it. So once a step is seen to start a program, each later run is a full one, and its reason names the program.
Left out are programs that ask about the machine, such as `uname`, those that a library starts as its class loads, and those of `define` and of costly maps (`Programs`).
An edit in the middle of a run is still not seen, and nor is [a file that only native code names](a-file-that-only-native-code-names-mixes-rows.md).

**Test.** `RedeployTest.norDoesAFileThatAnotherProgramReads` and `aProgramThatAsksAboutTheMachineOrThatALibraryStartsAsItLoadsMakesNoRunFull`, and the script.

**Cost.** A job whose steps start any other program gets only full runs, even if that reads no file. In a costly map it stays incremental.
