# Swapped values mixed rows without a warning

**Found by** an independent trial of the known wrong answers.

**How it showed.** Two keys of a table behind `andThen` swapped their values, and one host was then both "news" and "sport".

**Cause.** The hash behind the warning ignored all order. Steps with an unknown dependency were not watched at all.

**Fix.** Every step's objects are hashed to their last field, with hash tables in a canonical order, and [a difference backfills](changed-static-field-or-setting-mixes-rows.md). Two weaker hashes serve for objects with a start time or a seed.

**Test.** `RedeployTest.soItIsIfTwoKeys…` and `soItIsIfAStepHasAnUnknownDependency…`.

**Cost.** A list whose order differs between processes is rebuilt by each new one, and fails runs on Spark until it is sorted. Not measured.
