# A sliced build joined rows that the final input excludes

**Found by** an independent trial of the engine.

**How it showed.** An `antiJoin` against four placeholders guarded a self-join. A build of 30 MB filled 300 MB when it was sliced.

**Cause.** The four records were dealt out over the shares, so early slices lacked them.

**Fix.** The first share maps each small input wholly, and the checkpoints name those inputs. Slices that fill the scratch disk at every size are tried in one piece.

**Test.** `SliceSizesTest.noSliceOfABuildLacksAShortListThatGuardsAJoin`.

**Cost.** An optional field in checkpoints.
