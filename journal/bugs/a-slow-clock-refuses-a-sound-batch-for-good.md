# A slow clock refused a sound batch for good

**Found by** an independent trial of clients' requests under wrong clocks.

**How it showed.** A server that was two days behind called a line's true time "over a day ahead". The refusal was final, so a server with the right time refused the batch too.

**Cause.** A lasting verdict rested on one machine's clock.

**Fix.** Before `TimeLimit` refuses a time, it writes a file and asks the storage for its time. A task has no such access, so the driver parses its files again. To make the refusal a 503 instead would have had producers repeat a line of the year 9999 for ever.

**Test.** `SlowClockTest`.

**Cost.** Three calls of the storage for each such refusal. A storage whose clock is fast lets such times in. A local disk has its machine's clock, and so is no second opinion: there the bug is open, and the script of this name in `qa/defects` shows it.
