# An export of an input deleted the table of its name

**Found by** an independent trial of the documented limits.

**How it showed.** The table's folder then had the raw input, with fields that the job holds back.

**Cause.** A manifest did not say what its files were of.

**Fix.** A manifest begins with its `ExportOrigin`, and an export refuses to replace the other kind. A folder that 0.3.0 wrote has no origin, and is replaced as before.

**Test.** `ExportFolderTest.anInputDoesNotReplaceTheTableOfItsName`.

**Cost.** An export also reads the manifests of the folders that it leaves alone.
