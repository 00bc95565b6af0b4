# An undeclared column called `deleted` removed rows

**Found by** an independent trial of sources.

**How it showed.** Rows in which it was true were missing from the input.

**Cause.** The default delete marker was one of the columns to copy.

**Fix.** A column deletes only if the job has chosen its name with `deletedWhen`.

**Test.** `TopicHistoryTest.aColumnDeletesOnlyIfTheJobHasChosenIt`.

**Cost.** A job that relied on it must filter those rows.
