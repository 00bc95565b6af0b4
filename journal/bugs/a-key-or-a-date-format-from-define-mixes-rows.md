# A key or a date format from define mixed rows

**Found by** an independent trial of the fixes for changed jobs.

**How it showed.** Another secret key, buffer or zone of a date format gave mixed rows.

**Cause.** Objects of the JDK that cannot be inspected hashed to a constant.

**Fix.** Keys, buffers, date formats and string buffers are compared by their contents. **Still unseen:** other such objects, as a DOM tree.

**Test.** `RedeployTest.aValueThatIsHardToSeeMixesNoRows`.

**Cost.** A mapped buffer is read once for each loaded job.
