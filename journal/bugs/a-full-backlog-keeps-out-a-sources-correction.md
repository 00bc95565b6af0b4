# A full backlog gave a source advice that it cannot follow

**Found by** an independent trial of sources.

**How it showed.** A record failed the runs until the source had filled the backlog. The source could not take the correcting file, and advised an id that starts with `correction-`, which a source cannot give.

**Cause.** The source passed on the message for producers.

**Fix.** It names `submit` and the quarantine, which both work on a full backlog. A source may not use the reserve: it cannot tell a correction from other files, and would fill that too.

**Test.** `SourcesTest.aFullBacklogNamesAWayToCorrectThatTheOperatorHas`.

**Cost.** None.
