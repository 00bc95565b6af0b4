# Some cells and names of sound CSV were misread

**Found by** an independent trial of ordinary files.

**How it showed.** `""` became absent, and `NULL` three bytes. A no-break space after `deleted` turned deletes into upserts. A row of empty cells was dropped though a folder gave its key. The title `Date,2026-02-01` was taken for the header.

**Cause.** The reader forgot quotes, stripped only plain spaces, and took the first row that named the key.

**Fix.** `CsvRow` keeps which cells were quoted, and strips invisible characters from names. A title gives way to a row that names more fields.

**Test.** `MisreadCsvTest.aSoundFileGivesWhatItsWriterMeant` and `aRowOfEmptyCellsIsARecordIfAFolderGivesItsKey`.

**Cost.** A producer that means "no value" by `""` must change, unless it quotes every cell.
