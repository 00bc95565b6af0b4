# A small result window stopped the OpenSearch sink

**Found by** an independent trial of the sinks' and the guard's fixes.

**How it showed.** With `index.max_result_window` below 1,000, no step committed.

**Cause.** The search for tombstones always asked for 1,000 hits.

**Fix.** It asks for no more than the index allows.

**Test.** `OpenSearchSinkIT.aSmallResultWindowStopsNoStep`.

**Cost.** None.
