# A long round outlasted another process's erasing

**Found by** a reading of the code, and then a test.

**How it showed.** A server compacted kept input for a later version while another process erased. What its tasks wrote after that stayed until the next clean-up. A server that stopped leading also kept a finished round.

**Cause.** A round asked whether it was abandoned only when its version came.

**Fix.** A round that ends deletes its files if it was abandoned, or if the newest version no longer has its segments. A server drops its round as it stops leading. Nothing can stop a paused process from writing once more, so its files last as long as its round does.

**Test.** `LongRoundsTest.aRoundThatOutlastsAnotherProcessesErasingRunKeepsNothing`, and `anEngineThatIsGivenUpKeepsNoRound`.
