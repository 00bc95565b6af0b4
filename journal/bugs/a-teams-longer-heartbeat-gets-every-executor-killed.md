# A team's longer heartbeat got every executor killed

**Found by** an independent trial of the platforms.

**How it showed.** With an interval of 30 s each executor was given up as silent, and with 60 s no application started.

**Cause.** Our timeout of 30 s assumed our own interval.

**Fix.** It is three intervals, unless the team sets it.

**Test.** `SettingsTest.ourSettingsFollowFromTheTeams`.
