# A failed deployment's answers went to a corrected function

**Found by** an independent trial of changing a job.

**How it showed.** A function was corrected after its deployment had failed, under the same new label. It was never called, and the mistaken answers were published.

**Cause.** The answers of failed runs were imported by the name of their set alone.

**Fix.** Their folder names the job and the function's signature, and a run imports it only if either is its own.

**Test.** `CostlyVersionsTest.theAnswersOfAFailedDeploymentGoOnlyToTheSameFunction`. The trial's control expects a warning where [`deploy` now refuses](costly-map-edited-under-its-label-mixes-answers.md), so this test takes its place.

**Cost.** One more small file in such a folder. Answers that an earlier release left, or whose function only seems to have changed, are asked for again.
