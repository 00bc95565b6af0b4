# What the fixes cost

[Each bug's page](bugs/README.md) says what its fix costs, mostly by reasoning. These are the measurements of all of them together. The two commits took turns, on a machine that ran nothing else.

| load | before | after | runs of each |
| --- | --- | --- | --- |
| `demo --pages 20000`, median wall time | 9.0 s at `c24ba823` | 9.0 s at `d03ae087` | 3 |
| the same, measured later | 6.5 s (6.3 to 6.9) at `c24ba823` | 7.2 s (7.0 to 7.7) at `606f91ea` | 5 |
| its CPU time | 69 s (67 to 79) | 77 s (71 to 79) | 5 |
| of that, the refresh of 405 pages | 1.57 s (1.46 to 1.63) | 1.73 s (1.46 to 1.93) | 5 |
| `demo --pages 20000`, median wall time | 7.6 s (7.0 to 8.0) at `1feecad3` | 7.7 s (7.1 to 7.7) at `33c210b9` | 5 |
| [a noisy day](earlier-benchmarks.md#results-of-the-daily-bill), median core-seconds | 55 (54 to 65) at `c24ba823` | 66 (58 to 67) at `57a0de08` | 3 |
| a quiet day | 24 (24 to 28) | 27 (25 to 27) | 3 |
| a day of idling | 29 (23 to 40) | 40 (40 to 52) | 3 |

So the fixes up to `606f91ea` cost about a tenth on this small load, and we did not look for which. A noisy day cost 2%, 20% and 7% more in the three rounds, and the machine's own speed varied as much. Nothing was measured on a cluster.
