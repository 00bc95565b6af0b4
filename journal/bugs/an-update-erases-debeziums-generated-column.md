# An update erased a generated column

**Found by** an independent trial of sources.

**How it showed.** The snapshot had the column, and each later change made it null.

**Cause.** Nothing asked whether an event lacked a declared column.

**Fix.** That stops the source, unless the option `absent` names the column.

**Test.** `TopicHistoryTest.aMissingColumnIsNullOnlyOnTheOperatorsWord`.

**Cost.** Events from before an `ADD COLUMN` need the option.
