# The stand-in on 250 workers

**The questions.** Do resident workers make a tick's run 1.5 times faster on 125 workers or more, and is twice that width better? Do uploads at the workers, the standby and the shuffle's grid hold at this width, within 4 GiB a machine?
Each depends on hundreds of connections and on the slowest of many machines, which one machine cannot show.
