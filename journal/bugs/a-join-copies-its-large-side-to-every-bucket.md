# A join copied its large side to every bucket

**Found by** an independent trial of the core.

**How it showed.** 130,000 equal clicks were joined to 120,000 shops. The join split the one row, and saved all shops 64 times.

**Cause.** It measured a side by its weights, although equal rows take the room of one.

**Fix.** `HotKeyStats` also estimates each side's repeats, from the rows that pass the key's owner. Repeats that come in separate runs do not count, so a side that grows by one row in each run is still measured by its weight.

**Test.** `HotJoinTest.aSideOfOneRowIsTheSmallOneHoweverOftenThatIsRepeated`.

**Cost.** A hot key's saved statistics may have two more numbers. Older ones are read as having no repeats.
