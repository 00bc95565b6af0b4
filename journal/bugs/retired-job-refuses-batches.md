# A retired job refused batches

**Found by** an independent trial of changing a job.

**How it showed.** The same jar was deployed again to read a longer allow list. After the cutover the server still refused the new value.

**Cause.** The outgoing job was any earlier deployment with the jars and parameters of the newest version's job.

**Fix.** There is none once the accepting job has made the newest version. Among deployments of the same jars, the one with that version's identity is preferred, and then the live one.

**Test.** `InputChecksTest.aRetiredJobOfTheSameJarHasNoSay`.

**Cost.** One more read of the newest version for each upload during a build. Not measured.
