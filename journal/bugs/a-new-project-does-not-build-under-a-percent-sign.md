# A new project did not build under a percent sign

**Found by** an independent trial as a user.

**How it showed.** In a folder named `café%20`, Maven found none of the project's libraries.

**Cause.** Maven decodes the URL of the project's repository. The encoded form of that URL breaks accented paths in Maven 3.8.

**Fix.** In such a folder `new` writes the relative URL `file:maven`.

**Test.** `TutorialIT`.

**Cost.** Maven must be started in that project's folder. A project that is moved to such a path needs that URL by hand.
