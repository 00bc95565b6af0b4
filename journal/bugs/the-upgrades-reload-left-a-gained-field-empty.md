# The upgrade's reload left a gained field empty

**Found by** an independent trial of the changelog's steps, with real Debezium and 0.4.0.

**How it showed.** Under 0.4.0, whose guide allowed events without schemas, an input had gained a field. Step 4 said to reload, and to `skip` those events. That succeeded without a question, and each row whose last event was skipped kept its null: 6 of 41.

**Cause.** The step was wrong. A reload cannot fill a field from events that it leaves out. The source asks about that only for a field that came after the upgrade, since 0.4.0's position does not say which fields its events had filled.

**Fix.** The step now asks for a snapshot of the table in that case, and also if Kafka has deleted events.

**Test.** None, since only the text has changed. **Cost.** One snapshot.
