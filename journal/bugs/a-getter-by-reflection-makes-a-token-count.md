# A getter that was called by reflection made a token count

**Found by** an independent trial of the fixes around what a job reads, which brought it.

**How it showed.** A costly map wrote its request, which held a token from a file, by calling a record's accessors by reflection. Each renewal of the token caused a full run.

**Cause.** [All that is given to a call by reflection](a-file-that-a-costly-map-hands-on-from-afar-mixes-rows.md) was taken to reach a step.

**Fix.** A call stores nothing if its `Method` comes straight from `getAccessor` or `getReadMethod`. To spare every call without arguments lost, since a method may store its own object.

**Test.** `RedeployTest.aTokenThatARecordsAccessorGivesByReflectionIsNoReasonToRebuild`, and the script.

**Cost.** A getter that is found by its name, or kept in a field, still counts. One that hands its object to a step is not seen.
