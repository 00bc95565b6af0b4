# A replay takes nothing after a source moved to another input

**Found by** an independent trial of sources.

**How it showed.** The new input lacked the files that the old one had taken.

**Cause.** A version's point did not name its input or kind of URL.

**Fix.** It does, and a replay from another one's point is a reload. Points of format 6 cannot tell.

**Test.** `SourceRewindTest.aReplayNeverUsesThePositionOfAnotherKindOfSource`.

**Cost.** None.
