# A file that a step read by random access mixed rows

**Found by** an independent trial of the fixes for changed jobs.

**How it showed.** An edit of a file that was opened with the mode `"r"` went unseen.

**Cause.** Every `RandomAccessFile` was taken for a write, and no file of a step that writes was compared.

**Fix.** [As for a computed name](a-file-whose-name-is-computed-mixes-rows.md): the call is noted as it runs, with its mode.

**Test.** `RedeployTest.aFileThatAStepIsSeenToReadMixesNoRows`.

**Cost.** An edit causes a full run.
