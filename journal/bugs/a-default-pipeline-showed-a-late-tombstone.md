# A default pipeline showed a late tombstone

**Found by** reading the OpenSearch sink.

**How it showed.** An index had a final pipeline that needs a field, and a default one that drops unknown fields. A frozen writer's request brought back a deleted row for good.

**Cause.** A tombstone that carries its row's fields went through the default pipeline, which took its flag.

**Fix.** The sink stops at such a pipeline. We first skipped it, which [mapped fields wrongly](a-tombstone-mapped-an-opensearch-field-wrongly.md).

**Test.** `OpenSearchSinkIT.noTombstonePassesADefaultPipelineThatDropsItsFlag`.

**Cost.** The pipeline must be changed to keep the flag.
