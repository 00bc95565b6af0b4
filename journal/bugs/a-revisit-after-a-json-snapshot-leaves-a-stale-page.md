# A revisit after a JSON snapshot left a stale page

**Found by** an independent trial of earlier bugs.

**How it showed.** A snapshot replaced an archived page. A revisit of that page was only listed, and not refused.

**Cause.** A snapshot dropped all validators.

**Fix.** They [outlast a snapshot](../order-events.md). That alone also refused revisits of other payloads, which may be sound, so now only a revisit of the replaced fetch is refused.

**Test.** `RevisitTest.aSnapshotKeepsWhatRevisitsAreJudgedBy`.

**Cost.** A snapshot no longer replaces damaged stamps.
