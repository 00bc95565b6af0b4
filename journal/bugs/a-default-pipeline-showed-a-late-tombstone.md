# A default pipeline showed a late tombstone

**Found by** reading the OpenSearch sink.

**How it showed.** An index had a final pipeline that needs a field, and a default one that drops unknown fields. A frozen writer's request brought back a deleted row for good.

**Cause.** A tombstone that carries its row's fields went through the default pipeline, which took its flag.

**Fix.** It skips that pipeline, unless the final one then refuses it. A default pipeline that must run has to keep the flag, as a final one does.

**Test.** `OpenSearchSinkIT.aLateTombstoneStaysHiddenThoughTheDefaultPipelineDropsUnknownFields`.

**Cost.** One more refused request for each bulk, if the final pipeline needs the default one.
