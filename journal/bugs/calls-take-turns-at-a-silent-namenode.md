# Calls took turns at a silent NameNode

**Found by** [a run on 40 machines](../where-the-time-goes-2.md#what-broke).

**How it showed.** After the active NameNode was cut off, about 40 of the leader's calls failed over one at a time, 1.4 s apart, long after the other was active. One request took 54 s.

**Cause.** Hadoop's client connects under a lock, which each call needs to join the connection. After a timeout only the call that connected fails. The next one then makes a new connection, and waits out its own timeout.
While the other NameNode is still a standby, all calls come back to the silent one, and so queue there.

**Fix.** Unless a NameNode has answered in the last 5 s and failed no call since, `NameNodeGate` lets one call go to it. The others wait for that one, and share its failure. They were never sent, so it is safe to repeat them anywhere.

A socket factory could fail them sooner, but it does not learn the address, and would replace a team's own.

**Test.** `FailoverSettingsIT.callsShareOneFailureToConnectToASilentNameNode`: 20 calls made 21 connections before.

**Cost.** After 5 s without a call, others wait for the first one's answer.
