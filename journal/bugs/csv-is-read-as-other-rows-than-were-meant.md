# CSV was read as other rows than its writer meant

**Found by** an independent trial of ordinary files.

**How it showed.** Two stray quotes joined four rows. An unquoted comma moved a 1 into the delete marker. A sorted file lost the records above its header. Excel's `4.00638E+12` merged three keys. A second header and a rule of dashes became records, PostgreSQL's escapes stayed in the text, and `curl -d` sent a header without rows.

**Cause.** The reader took whatever parsed by RFC 4180, and forgave surplus cells and any rows above the header.

**Fix.** `CsvLayout` judges which rows can be records, and `CsvQuoting` what the whole file shows of its writer. [Doubtful CSV](../doubtful-csv.md) has the rules.

**Test.** `MisreadCsvTest.aDoubtfulFileIsRefused`.

**Cost.** A sound file with the same bytes as a broken one is refused too. The message says how to save it.
