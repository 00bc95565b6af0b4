# A stranger could forge and read the leader's status in ZooKeeper

**Found by** a reading of the code, in an independent trial of security.

**How it showed.** A stranger who knew the election's name, and made its nodes first in an empty ZooKeeper, could plant warnings and failures that servers showed, and read the leader's, which may quote a record.

**Cause.** Requests and replies were signed, but the leader's activity relied on its node's access list alone.

**Fix.** The activity is encrypted and authenticated. Anything else in its node counts as no activity. Such a stranger can still hold the lead, which stops runs and changes no answer. No fix is possible for that: whoever controls the path above the election can also forbid its nodes.

**Test.** `ElectionPlaceTest.aStrangerWhoMadeTheFolderCanNeitherForgeNorReadTheStatus`.

**Cost.** Servers from before and after this change do not see each other's activity or last failure.
