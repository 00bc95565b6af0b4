# A repeat from the inbox failed after a cancelled deployment

**Found by** an independent trial of the clients and connectors.

**How it showed.** A try died after it had taken its files, and a deployment was then cancelled. Every repeat failed until a clean-up.

**Cause.** Retiring the schema version fenced the first try's upload, and the repeat tried to adopt that.

**Fix.** A repeat moves the files of a fenced upload into its own.

**Test.** `InboxRetryTest.aRetryTakesTheFilesOfATryThatWasFenced`.

**Cost.** None.
