# A hold or an outage lets a poison record fail a sound deployment

**Found by** an independent trial of clients' requests under faults.

**How it showed.** A pending record was poison to both jobs, and the old job's run was held. The deployment failed for good.

**Cause.** Any failure of the old job's run counted as "nothing to quarantine".

**Fix.** That failure is reported, and the deployment waits. It still fails if the old job may not quarantine the record. See [verdicts](../verdicts.md).

**Test.** `QuarantineBesideABuildTest.anOutageOfTheOldJobsRunFailsNoDeployment`.
