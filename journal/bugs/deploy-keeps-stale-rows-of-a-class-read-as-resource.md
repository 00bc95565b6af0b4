# A class file that was read as a resource kept stale rows

**Found by** an independent trial of the known wrong answers.

**How it showed.** A checksum of a rule's class file stayed after the rule was edited.

**Cause.** A computed name was taken to mean a class file only if the calling class had the text `.class`.

**Fix.** A computed name depends on every byte of the jars.

**Test.** `OrdinaryJavaIT.hidden`, "a class file that a utility reads".

**Cost.** Such a step is rebuilt after any edit. The case "by a computed name" asserted reuse, and no longer does.
