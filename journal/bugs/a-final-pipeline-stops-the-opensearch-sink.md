# A final pipeline stopped the OpenSearch sink

**Found by** an independent trial of the sinks' and the guard's fixes.

**How it showed.** No row was loaded under a `final_pipeline` that reads a field.

**Cause.** Each key first gets a tombstone without fields, and no request can skip that pipeline.

**Fix.** A tombstone that is refused is sent again with its row's fields. A deleted key gets an empty update instead, since its old row may be the very one that the pipeline refuses.

**Test.** `OpenSearchSinkIT.aFinalPipelineThatNeedsAFieldStopsNoStep`.

**Cost.** Under such a pipeline, each row is sent and processed twice.
