# A woken server replaced a newer export

**Found by** an independent trial of the fixes to the operator's tools.

**How it showed.** A frozen server woke, read an abandoned request for version 1, and exported that over a confirmed version 2.

**Cause.** Whoever began last won, however old its request.

**Fix.** An export that servers write refuses to replace one of a later version.

**Test.** `LateExportTest`.

**Cost.** To go back to an older version through servers, the newer export must be moved away first.
