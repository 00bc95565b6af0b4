# Where the time goes on 500 machines

**The question.** At full size, what do the machines do during the build and during a warm tick, and which of them are last? And what happens beyond a tick: with ticks of 2, 8 and 48 times the size, with 25% of all pages changed, and when the giant domain is deleted?
Stragglers, the grid and the start of 490 executors show only on that many machines. Rehearsals on one machine and on 16 came first.
