# An export forgot the date of a revisit

**Found by** an independent trial of sending data.

**How it showed.** Monday's page was revisited on Wednesday. In a store that the export filled, Tuesday's page replaced it.

**Cause.** If the record declared the order field, only its own value was written.

**Fix.** A later date is written as `_deltaforge_fetched`, and a line has the greater of the two.

**Test.** `RevisitTest.anExportHasTheDateOfARevisitBesideThatOfItsRecord`.

**Cost.** None.
