# A change of fields ended a quarantine

**Found by** an independent trial of the clients' record.

**How it showed.** A quarantined line was sent again, after a deployment had dropped a field or while a preview added one. The live job published it.

**Cause.** Fingerprints of two schema versions were compared.

**Fix.** If they differ, [both records are compared in the live job's fields](../live-fields.md).

**Test.** `LiveFieldsTest.aQuarantineOutlastsADroppedField`, and the test after it.

**Cost.** Such a comparison reads the quarantined body.
