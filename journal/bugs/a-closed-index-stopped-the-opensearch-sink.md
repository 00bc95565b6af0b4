# A closed index made each load of the OpenSearch sink fail

**Found by** an independent trial of the sinks.

**How it showed.** The sink loaded the table again at each try, also under `--reload`, and then got "alias has more than one write index".

**Cause.** Its listing left out closed indexes, so it neither found that one nor removed it.

**Fix.** It lists them. It waits for a closed index, as for a shard without a primary, and a reload replaces it.

**Test.** `OpenSearchSinkIT.aClosedIndexIsWaitedForUntilItIsOpenedOrReloaded`.

**Cost.** None.
