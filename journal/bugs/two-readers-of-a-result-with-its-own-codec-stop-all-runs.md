# Two readers of a result with its own codec stopped all runs

**Found by** an independent trial of the core engine.

**How it showed.** Two maps read a `BitSet` from a reducer, and every run failed.

**Cause.** A divided fork assumed that the copier knows whatever has a codec.

**Fix.** Every operator makes or decodes its row once for each lane, so a divided fork copies nothing. The copier's stand-ins for libraries' collections went with that.

**Test.** `SharedRowsTest.eachReaderGetsItsOwnResultOfAReducerWithItsOwnCodec`.

**Cost.** A reducer's `result` is called for each lane.
