# A changed static field or setting mixed rows

**Found by** an independent trial of the known wrong answers.

**How it showed.** After a restart with an edited block list, property or time zone, two equal pages got different rows in one version. The run warned, and exited with 0.

**Cause.** `DriftDetector` ran first, and only marked the state afterwards.

**Fix.** It compares before the run, and has it backfill on a difference, as for a changed job. If the loaded job is not what a new one would be, a new one runs in its place. The marks are gone. `verify` warns and goes on. More calls count as reading the JVM's defaults, such as `String.format`.

**Test.** `RedeployTest.withoutADeploymentTheNextRunRebuilds…` and `eachVersionIsMadeWithOneValueOfASetting`. The tests there that asserted a warning on a mixed version now assert the rebuild. Those in which a file changes between loading and the first run now accept that this run has the edit already, and still require the deployed job's rows.

**Cost.** The first run after the upgrade is a full one, as the state's record has a new form. A changed value costs a backfill, and a worker that differs costs the run. Each executor hashes what `define` left, once for each loaded job. Time not measured.
