# A batch that was repeated after an upgrade was refused as other content

**Found by** independent trials of the fixes to sending data. `a-decimal-batch-of-0-1-is-refused-when-repeated` shows the same bug.

**How it showed.** An answer was lost as the servers stopped for an upgrade. The same file, with an undeclared Russian page or the price 5.50, then got exit 2.

**Cause.** The log knows a batch by a hash of its records, and the new release made other records of the same bytes.

**Fix.** A repeat is also hashed in each earlier `Reading`, in the same pass, and `EarlierPages` keeps what the earlier readers of WARC did. New receipts are marked, and only the present reading counts for those. A repeat skips the checks of folders and calendars. To call every such repeat a duplicate lost: it would drop another batch without a word. 2,000 odd responses were each a duplicate after 0.1, `c24ba823` and `d03ae087`, and other ones were refused.

**Test.** `WarcTest.aBatchThatAnEarlierReleaseReadOtherwiseIsADuplicate`, `DecimalInputTest.onlyABatchOfTheFirstReleaseIsRepeatedWithoutItsScales` and `ParquetTest.aRepeatNeedNotPassTheChecksOfFoldersAndCalendars`.

**Cost.** A repeated WARC is decoded four times; not measured. A receipt ends in `!`, so an earlier build refuses the repeat of a new batch. An old receipt does not name its release, so 5.50 also repeats a 5.5 that a later build than 0.1 accepted.

**Later,** the fix was extended to pages of over 2 MiB, which are decoded again in the turn of a large page, and to Parquet, where a repeated row with nested fields gives a line for each reading (`ParquetTest.aBatchThatAnEarlierReleaseMisreadIsADuplicate`).
`WarcDigestTest` had lost the random records that are now read otherwise. It has them again, as repeats, against checksums from `c24ba823`.
Still refused, with the advice not to use a new id: such a page of over a 64th of the heap, until the heap is larger, and a `MAP` that was read as nulls and whose values do not fit the record's fields.
