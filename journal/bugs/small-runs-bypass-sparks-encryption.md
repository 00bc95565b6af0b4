# Small runs bypassed the encryption of a team's Spark

**Found by** an independent trial of the platforms.

**How it showed.** With `spark.network.crypto.enabled`, a small run's rows crossed the network in the clear.

**Cause.** Workers were used whatever Spark's settings were, and their links have no cipher.

**Fix.** Under any of Spark's four settings that encrypt rows in transit, no worker takes runs, neither in an executor nor in an ingest process.

**Test.** `SettingsTest.underEncryptionNoExecutorHoldsAWorker`.

**Cost.** Small runs are Spark jobs there.
