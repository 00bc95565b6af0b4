# A file that was read on first use mixed rows

**Found by** an independent trial of the known wrong answers.

**How it showed.** A holder class read a block list. After an edit of the file, an incremental run published rows of both lists.

**Cause.** Only `deploy` asked whether a step reads files.

**Fix.** For a step that can read files, `NamedFiles` takes those that its literals, objects and settings name, and [each run compares them](changed-static-field-or-setting-mixes-rows.md). To refuse such jobs would have stopped those that read a model, and to rebuild in each process would have ended incremental runs for them. **Still unseen:** a name that the step computes, a socket, and the files of a step that also writes files.

**Test.** `RedeployTest.soItIsIfAFileIsReadOnFirstUse`.

**Cost.** Each run reads those files twice; one over 16 MB only once in each process, and again if its inode changes. Not measured.
