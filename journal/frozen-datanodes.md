# A frozen DataNode

A frozen DataNode added 10 s to a tick. Each process finds it by itself, and a run is a chain of stages, so their waits add up until the NameNode stops offering that DataNode.

`qa/benchmarks/run ticks --workers 6 --failures DATANODE_FROZEN`, five trials each, on a machine with twice as much work as cores:

| | extra wait, s: median and range |
| --- | --- |
| before (one trial) | 10 |
| the NameNode avoids a DataNode after 3 s of silence, not 6 | 5.6 (3.0 to 5.7) |
| and writes are hedged after 750 ms, not 1.5 s; executors' reads after 250 ms, not 1 s | 3.1 (1.2 to 4.9) |

More heartbeats would let the NameNode judge sooner still, but every idle worker would pay for them. Executors had waited a second so that a build's slow reads were not doubled. That delay now follows the recent reads, for every client.
