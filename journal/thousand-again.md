# The stand-in for 0.3

**The question.** Do uploads at the workers, failover and the build's shuffle hold on 1,000 machines? Each depends on the number of connections and on the slowest of many machines.

[The run on 250 workers](two-hundred-fifty.md) had not gone well enough to ask that: a killed leader cost 289 s, and a lost machine stalled the benchmark. So two smaller trials come first.

1. Ten workers rehearse the scripts, whose loads now follow a timetable.
2. 250 workers with 75 million pages show whether a new leader now keeps the width. That is the smallest store with more than the 32 preferred workers at which the standby had stuck.
   We go on only if the tables verify, the scripts need no help, a warm tick is fresh within the target of 8 s, and no fault costs more than twice its target.
