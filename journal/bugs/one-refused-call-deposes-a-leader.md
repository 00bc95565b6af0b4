# One refused call deposed a leader

**Found by** reading the code.

**How it showed.** A follower claimed the next term at once if one call to the leader was refused, as by a proxy that reloads. The run under way began again. A name that could not be resolved, or a machine without a route, counted as a refusal too.

**Cause.** [A refusal proves that the process has ended](../store-election.md), so it skips the challenge. But the JDK's client reports every failure to connect as a `ConnectException`.

**Fix.** It takes two refusals in a row. A failure of the name or the route is silence, which leads to a challenge that a sound leader answers.

**Tests.** `StoreElectionIT.aLeaderThatRefusesOneCallStaysTheLeader` and `aNameThatCannotBeResolvedIsNoRefusal`.

**Cost.** A killed leader is replaced 50 ms later. One whose name or route has gone with it is replaced as a frozen one is. A firewall that keeps refusing one follower still moves the lead once.
