# A secret in a URL was saved in the store

**Found by** an independent trial of the documented limits.

**How it showed.** A costly map's exception quoted a URL with its key encoded. The store and the log kept that.

**Cause.** Only the plain value was masked.

**Fix.** `Secrets.mask` also knows the escapes of URLs and JSON, and Base64. Connectors' passwords use it too.

**Test.** `MaskedPasswordTest` and `BundleIT.aSecretReachesOnlyACostlyMapAndIsNeverStored`.

**Cost.** None.
