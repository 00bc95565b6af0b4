# Resident workers on 250 machines

**The question.** Do [resident workers](one-worker.md) keep a tick fresh at a width of 250, and what does a lost, frozen or slow machine add? Both depend on the number of connections and on the slowest of many machines, which 32 cores cannot show.
A rehearsal on a dozen machines comes first, so that the scripts need no help.
