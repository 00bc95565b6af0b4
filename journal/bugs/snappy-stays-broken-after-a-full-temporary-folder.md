# Snappy stayed broken after a full temporary folder

**Found by** an independent trial of sending data.

**How it showed.** If the folder was full at a server's first Snappy upload, all later ones got 500 until a restart.

**Cause.** The native library is unpacked there once, while its class is initialized.

**Fix.** Pages are decompressed by aircompressor, which is plain Java and which Parquet brings anyway.

**Test.** `ParquetTest.aTemporaryFolderThatFailsIsNoFaultOfTheFile` checks that the library is not loaded.

**Cost.** Not measured.
