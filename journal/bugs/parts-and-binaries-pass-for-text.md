# A range of a page, an interval and a folder's field passed unnoticed

**Found by** an independent trial of the clients and connectors, as leads.

**How it showed.** A 200 with a `Content-Range` replaced a page by its part. A Parquet `INTERVAL` filled a `String` with its bytes. A JSON file under a partition folder lost that field if its first line was a delete.

**Cause.** Only the status told of a range. All binary without a known meaning was text. The check of a file ended at its first line.

**Fix.** Such a response has failed, unless it holds the whole page. Such a value is refused. The first line that is no delete decides. A repeat of an earlier release's batch is still a duplicate.

**Test.** `WarcTest.aPartOfAPageIsSkippedWhateverItsStatus`, `ParquetTest.anIntervalIsNoText` and `theFirstUpsertDecidesWhetherAFolderGivesAField`.

A later trial found that a range of unknown total, or in chunks, still passed; `a-range-of-unknown-total-replaces-a-page` shows that, and the body is now measured without its framing.

**Cost.** Under such a folder, leading deletes are scanned twice. Not measured.
