# Stray quotes swallowed rows under a header with CR LF

**Found by** an independent trial of the fixes to rows, scratch folders, CSV and clocks.

**How it showed.** Rows in LF were appended to a header in CR LF. Two ditto marks joined two of them without a word.

**Cause.** The first line alone said that a bare LF ends no row.

**Fix.** That holds only if no row of the whole file ends in one.

**Test.** `MisreadCsvTest.aDoubtfulFileIsRefused`.

**Cost.** Two more passes over the text's characters.
