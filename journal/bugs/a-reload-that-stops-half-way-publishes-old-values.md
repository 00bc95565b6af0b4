# A reload that stopped half-way published old values

**Found by** an independent trial of the connectors.

**How it showed.** Of 1,200 taken files the 1,100th was damaged. `--reload` committed 1,000 and failed, so a key had an old value.

**Cause.** Only the first batch was read before the first commit.

**Fix.** A reload first parses the files of all its later batches, or all messages of a topic whose position is not lost. One batch for all would need memory for each file. A replay needs no such pass, since it stops at a state that the input has had.

**Test.** `FolderRewindTest.aLongReloadThatMeetsABadFileChangesNothing` and `KafkaSourceIT.aLongReloadThatMeetsABadMessageChangesNothing`.

**Cost.** Those files and messages are parsed twice. A file that is damaged after that pass still stops the reload half-way, and the source names it until it is mended.
