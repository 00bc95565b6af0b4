# Taking the NameNode off a tick's path

**The question for many machines.** With 400,000 pages on each worker, what does each change gain in a warm tick, when the NameNode is healthy and when it is slow? And what is cold in the first tick after a build?
On one machine the round trips are free, the cores are shared, and every replica is local. 24 workers are enough for that.
