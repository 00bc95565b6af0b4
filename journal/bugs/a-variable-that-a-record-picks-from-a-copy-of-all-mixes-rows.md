# A variable that a record picks from a copy of all mixes rows

**Found by** an independent trial of what a job is seen to read.

**How it shows, and why.** A step picks from a map of all environment variables by a name that no literal gives, so a new value goes unseen.

**Fix.** Once a job has passed the variables on, each look-up in a map is noted if the map has a variable of that name, or holds the value of `PATH` and so is a copy of all (`VariableCopies`).
A map that notes what is asked of it would not do, since the copy is a plain `HashMap`. A copy that renames the variables, or that is filtered and lacks one that is set later, still depends on the job's literals.

**Test.** `RedeployTest.aVariableThatARecordPicksFromACopyOfAllIsCompared`, and the script.

**Cost.** Each look-up in a map tests one flag. In a process where a job has copied the variables, a look-up by a string takes a second one. The first run after the upgrade is a full one (`state9`).
