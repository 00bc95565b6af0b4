# Two folders of a salvage counted as final

**Found by** reading, and then shown by a test.

**How it showed.** A takeover ended just before its hand-over, and was repeated with another `--salvage` folder. A later repeat printed the steps of either folder. They have other ids, so to take the second list after the first would undo later batches.

**Cause.** [The folder's mark](a-repeat-of-a-killed-salvage-prints-no-steps.md) named only the restored store.

**Fix.** It names a random token, of which the restored store keeps only the last, in `salvaged-steps`.

**Test.** `SalvageStepsTest.aFolderOfATakeoverThatWasCutShortIsNotFinal`.

**Cost.** One small file.
