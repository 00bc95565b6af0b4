# A relative XML file was tied to the first working folder

**Found by** an independent trial of the fixes around what a job reads, which brought the full runs.

**How it showed.** Runs started in a new folder each time. If the old one was gone, each was a full one. If it stayed, an include that differed in the new one mixed rows (`an-include-beside-a-relative-stylesheet-mixes-rows-after-a-release`).

**Cause.** The parser makes a name absolute, and that was what [was kept](a-file-that-the-jdk-opens-mixes-rows.md).

**Fix.** Such a path below the working folder is kept relative to it. If the job itself names files there absolutely, it is kept so, and both ways if the job does both.

**Test.** `RedeployTest.aFileThatAParserFindsInTheWorkingFolderKeepsItsRelativeName`, and both scripts.

**Cost.** None.
