# A delete removed the wrong row under another replica identity

**Found by** an independent trial of sources.

**How it showed.** Under `REPLICA IDENTITY USING INDEX`, each delete removed row 0.

**Cause.** Debezium fills key columns outside the identity with zeros, and the source trusted the key.

**Fix.** A delete stops the source if its key may be such a filler, another column has a real old value, and the full identity is neither proven nor vouched for.

**Test.** `TopicHistoryTest.aDeleteOfAKeyThatMayBeMadeUpStops`.

**Cost.** If the index's own value is zero too, the event equals a true delete of row 0. The guide therefore rules that identity out.
