# The Python client

This page was written after the client, from its code and commits. The other options were not built.

## The problem

In a trial as a new user, a follower and an orchestrator in Python took 50 lines against the HTTP API. Every team would have to get the same things right again:
repeat a batch under its id, leave a frozen server, and tell a version from the same number in another history.

## What was decided

The client has about 750 lines on the standard library, and needs `pyarrow` only for `arrow`.

| option | why not |
| --- | --- |
| Generate it from `openapi.json` | The routes are the easy part. Failover and following would still be written by hand. |
| Call the Java client | Every producer would need a JVM. |
| A timeout for each request | A sound run or upload may take any time. The client breaks the link once the server shows no sign of life. |
| Yield changes as they arrive | A failover in the middle of a step would repeat rows. A step is fetched whole first. |
| Read fractions as `float` | A decimal would lose digits, so they come as `Decimal`. |
| Build Arrow tables from JSON | That would be a second mapping of types. `arrow` has those of a Parquet export. |

## What went wrong

Of two threads, the one with the older answer could save its version last, so a later read could go back in time (`f831cca0`).
The lasting cost is that rules of failover are written twice, in Java and in Python. The two drifted apart, so `ClientCases` now runs one suite against both, through a relay that cuts, delays and replaces answers.
