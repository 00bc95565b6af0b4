# A Parquet page of no values made a sound file corrupt

**Found by** an independent trial of the clients and connectors.

**How it showed.** With a small `data_page_size`, pyarrow leaves such a page in a list column. The batch was refused.

**Cause.** The library reads one level from each page that it is given.

**Fix.** `ParquetPages` passes over such pages.

**Test.** `ParquetTest.aPageOfNoValuesIsPassedOver`.

**Cost.** None.
