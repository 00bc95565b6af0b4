# A new field emptied another that a cancelled preview had stored

**Found by** an independent trial of the fixes to snapshots and previews.

**How it showed.** A preview stored `lang` and a mistaken `zip`. A job with `lang` alone published it. When a later job added `zip` with the right type, `lang` was gone.

**Cause.** A record of an abandoned version was read whole, or with none of that version's new fields.

**Fix.** A job goes without just those fields that it cannot read, at any depth.

**Test.** `LiveFieldsTest.aCancelledFieldOfAnotherTypeEmptiesNoOther`.
