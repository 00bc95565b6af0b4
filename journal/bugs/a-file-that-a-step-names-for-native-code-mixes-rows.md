# A file that a step named for native code mixed rows

**Found by** a review of [what the fix for programs had left](a-file-that-another-program-reads-mixes-rows.md).

**How it showed.** A step gave a model's path to native code. The model was replaced, and a version had rows of both.

**Cause.** The files that a step names were compared only if it could call one of the JDK's methods that read a file.

**Fix.** A native method counts as one that may read or write them. [A file that no step names](a-file-that-only-native-code-names-mixes-rows.md) is still not seen.

**Test.** `RedeployTest.norDoesAFileThatAStepNamesForNativeCode`, and the script.

**Cost.** Each run hashes those files. A step that names a file which native code keeps writing is rebuilt in each run.
