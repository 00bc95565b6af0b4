# A file that plain literals named mixed rows

**Found by** an independent trial of the fixes for changed jobs.

**How it showed.** An edit of `Path.of("/data", "conf", "words")` went unseen.

**Cause.** Only strings with a dot or a slash were tried, and only one level down.

**Fix.** Every string is tried below each named folder, and below the folders that this finds, up to 16.

**Test.** `RedeployTest.aValueThatIsHardToSeeMixesNoRows`.

**Cost.** More looks at the file system when a step that reads files is inspected. Not measured.
