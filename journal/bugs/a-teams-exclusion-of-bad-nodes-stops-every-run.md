# A team's exclusion of bad nodes stopped every run

**Found by** an independent trial of the platforms.

**How it showed.** With `spark.task.maxFailures 4`, Spark's scheduler threw five times a second, and gave no executor.

**Cause.** Our six attempts a node assumed our limit of ten, and Spark demands that they are below the limit.

**Fix.** They follow from the limit. So does the size of broadcast statuses from the team's largest message, which Spark checks likewise.

**Test.** `SettingsTest.ourSettingsFollowFromTheTeams`.
