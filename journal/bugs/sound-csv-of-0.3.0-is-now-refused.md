# Sound CSV that 0.3.0 read was refused

**Found by** an independent trial of the fixes for ordinary files.

**How it showed.** Files with `sep=;` or `# made by tool, v1` above the header were refused. So were a cell whose lines each look like a row, and TSV with `CORP\bob`.

**Cause.** Under a header of two texts, those first rows may be records. The other two have the same bytes as files that mean other rows.

**Fix.** Excel's `sep=` line is known, and a sentence that starts with `# ` is a title. Where rows end in CR LF, a bare LF in quotes ends no row. There, `\b`, `\f` and `\v` are no sign of escapes unless the file has had `\N`. For what is still ambiguous, the job can say `@TrustedCsv`: see [doubtful CSV](../doubtful-csv.md).

**Test.** `MisreadCsvTest.aSoundFileGivesWhatItsWriterMeant` and `theJobsWordSettlesADoubt`.

**Cost.** A database's dump with CR LF whose only escapes are those three keeps them as text, as in 0.3.0.
