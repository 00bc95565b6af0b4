# A staged export discarded quarantined records

**Found by** an independent trial of the clients.

**How it showed.** Files named `-without-quarantined` were staged with the Java client and accepted as a snapshot, without a confirmation. The quarantined record was gone.

**Cause.** For uploads, only `Client.submit` looked at the names.

**Fix.** The server notes such a name in the file's receipt, and refuses the unconfirmed snapshot beside its other checks. The client's check is gone.

**Test.** `UploadsTest.anUploadedExportThatLeftOutRecordsIsNoSnapshotUnlessConfirmed`, and the script of this name.

**Cost.** The refusal comes after the upload. Such a file's receipt has one more field.
