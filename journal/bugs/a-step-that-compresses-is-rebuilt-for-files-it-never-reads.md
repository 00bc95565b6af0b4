# A step that compressed was rebuilt for files that it never read

**Found by** an independent trial of the fixes around what a job reads, which brought it.

**How it showed.** A step called Snappy, and held a string that was also the name of a batch's file, or of a costly map's token. Each run rebuilt it.

**Cause.** [Any native method](a-file-that-a-step-names-for-native-code-mixes-rows.md) was taken to open the files that its step names.

**Fix.** Those of Snappy, Zstandard, LZ4 and Brotli are not (`Libraries`). The rule stays for all others, since without it rows were mixed.

**Test.** `RedeployTest.norIsAFileThatAStepNamesIfItsNativeCodeOnlyCompresses`, and the script.

**Cost.** With another native library, such a step is still rebuilt.
