# What the fixes cost

[Each bug's page](bugs/README.md) says what its fix costs, mostly by reasoning. These are the measurements of all of them together. The two commits took turns, on a machine that ran nothing else.

| load | before | after | runs of each |
| --- | --- | --- | --- |
| `demo --pages 20000`, median wall time | 9.0 s at `c24ba823` | 9.0 s at `d03ae087` | 3 |
| the same, measured later | 6.5 s (6.3 to 6.9) at `c24ba823` | 7.2 s (7.0 to 7.7) at `606f91ea` | 5 |
| its CPU time | 69 s (67 to 79) | 77 s (71 to 79) | 5 |
| of that, the refresh of 405 pages | 1.57 s (1.46 to 1.63) | 1.73 s (1.46 to 1.93) | 5 |
| `demo --pages 20000`, median wall time | 7.6 s (7.0 to 8.0) at `1feecad3` | 7.7 s (7.1 to 7.7) at `33c210b9` | 5 |

So the fixes up to `606f91ea` cost about a tenth on this small load, and we did not look for which. The figures in the README are from before all of them. Nothing was measured on a cluster.
