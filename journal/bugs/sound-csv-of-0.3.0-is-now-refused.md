# Sound CSV that 0.3.0 read was refused

**Found by** an independent trial of the fixes for ordinary files.

**How it showed.** Files with `sep=;` or `# made by tool, v1` above the header were refused. So were a cell whose lines each look like a row, and TSV with `CORP\bob`.

**Cause.** Under a header of two texts, those first rows may be records. The other two have the same bytes as files that mean other rows.

**Fix.** Partial. Excel's `sep=` line is known. A row that starts with `# ` is a title, with the usual warning, unless a record starts so too. The other two are still refused, and have an upgrade step.

**Test.** `MisreadCsvTest`, and `qa/defects/sound-csv-of-0.3.0-is-now-refused.py` for what is open.

**Cost.** If all records that start with `# ` were sorted above the header, they pass for titles, with only that warning, as in 0.3.0.
