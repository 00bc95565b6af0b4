# What the fixes cost

[Each bug's page](bugs/README.md) says what its fix costs, mostly by reasoning. These are the measurements of all of them together. The two commits took turns, on a machine that ran nothing else.

| load | before | after | runs of each |
| --- | --- | --- | --- |
| `demo --pages 20000`, median wall time | 9.0 s at `c24ba823` | 9.0 s at `d03ae087` | 3 |

Nothing was measured on a cluster.
