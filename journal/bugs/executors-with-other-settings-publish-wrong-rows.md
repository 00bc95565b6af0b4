# Executors with other settings published wrong rows

**Found by** an independent trial of the known wrong answers.

**How it showed.** A worker with another time zone, locale or copy of a file gave other rows, with no warning.

**Cause.** Executors compared only the job's identity.

**Fix.** A run sends its values with the job's name (`WorkerCheck`). An executor that differs loads the job once more, and then fails the run. Executors start with the driver's zone, locale and character set.

**Test.** `RedeployTest.aWorkerWithAnotherValueStopsTheRun`. The first form of the fix failed every run on executors that are sent our jars, as one of the jars of ASM was not among those; `OrdinaryJobIT` showed that.

**Cost.** The first run after the upgrade is a full one, as the state's record has a new form. A changed value costs a backfill, and a worker that differs costs the run. Each executor hashes what `define` left, once for each loaded job. Time not measured.
