# A cancelled `--reread` had sound revisits refused

**Found by** an independent trial of the core.

**How it showed.** Pages that were fetched during a preview of another function matched no revisit afterwards, and older pages none during it.

**Cause.** Their validators were stored under the waiting job's mask alone.

**Fix.** A fetch is stored under both masks, and a revisit is judged under the live one. A line that names no fetch keeps its key's validators, as it does if no function ever changed.

**Test.** `NoiseTest.aFetchDuringABuildServesTheRevisitsOfEitherFunction`.

**Cost.** About 40 bytes for each page that is fetched during such a build.
