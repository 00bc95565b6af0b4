# A model with its loading time mixed rows

**Found by** an independent trial of the fixes for changed jobs.

**How it showed.** An edited weight went unseen in an object that also had `Instant.now()`.

**Cause.** One unstable field left only the hash of the strings.

**Fix.** A fourth hash covers all but times and `long`s. **Still unseen:** an edit of only a `long` or a time in such an object.

**Test.** `RedeployTest.aValueThatIsHardToSeeMixesNoRows`.

**Cost.** None known.
