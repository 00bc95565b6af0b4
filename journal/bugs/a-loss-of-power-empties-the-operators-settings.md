# A loss of power emptied the operator's settings

**Found by** a trial that cut the power of a cluster.

**How it showed.** The `core-site.xml` of `cluster env` was empty, also after `cluster up`.

**Cause.** Only `cluster env` wrote those files, and it did not sync them.

**Fix.** `cluster env` syncs them, and `cluster up` writes them again.

**Test.** `ClusterIT.upMendsTheSettingsThatEnvHasNamed`. No test cuts the power after the sync.

**Cost.** Four syncs in `cluster env`.
