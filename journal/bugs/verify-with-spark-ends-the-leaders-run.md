# `verify --spark` ended the leader's run

**Found by** an independent trial of the cluster.

**How it showed.** `verify STORE --spark URL` only reads, but the run that the store's leading server had under way failed.

**Cause.** Every application of a store had one name, and ended the others of that name as a frozen leader's.

**Fix.** `verify`, `export` and `submit` connect as guests, under names of their own, and end nothing. A new leader ends guests as it ends an old leader, so that none can keep its cores.

**Test.** `StandaloneIT.aGuestLeavesTheLeaderItsCores`.

**Cost.** Where the leader holds every core, such a command now fails, and says that Spark gives it no executor.
