# A new field released a table source's quarantined records

**Found by** an independent trial of the connectors.

**How it showed.** A chained input gained a field, and the records that an operator had quarantined were published.

**Cause.** The source takes all rows again to fill the field in, and a filled row is a changed record.

**Fix.** It asks for `--confirm overwrite` first, as it does beside other writers.

**Test.** `UpgradedSourcesTest.aNewFieldEndsNoQuarantineUnasked`.
