# Other records passed for a repeat if an inbox path was missing

**Found by** an independent trial of sending data.

**How it showed.** A reused id with a path that never existed got "accepted before", and its other files were dropped.

**Cause.** Any missing path counted as proof of a repeat.

**Fix.** The receipt notes the paths and the other files, and a repeat must match them. A wildcard that finds nothing still passes, if it [stands for the first paths](a-wildcard-makes-any-batch-a-duplicate.md).

**Test.** `RepeatTest.aMissingInboxPathProvesNoRepeat` and `theFilesBesideThoseThatLeftTheInboxAreCompared`.

**Cost.** Files beside inbox paths are read twice. Once clean-up has deleted the inbox files of a batch from 0.3.0, its repeat is refused, with word that the batch stands.
