# A clean during a repeated restore deletes declared files

**Found by** an independent trial of earlier leads.

**How it showed.** A kept version could not be verified.

**Cause.** The sweep of bundles ran outside the restore's fence.

**Fix.** It runs inside. A copy's check reads the bundles of kept versions.

**Test.** Only the script of the trial so far.
