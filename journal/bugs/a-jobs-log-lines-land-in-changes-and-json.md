# A job's log lines landed in the results of commands

**Found by** an independent trial of the clients and connectors.

**How it showed.** A job printed to `System.out`, as the default consoles of Logback and Log4j do. On a store, those lines came out among the results of `changes`, `quarantined` and every `--json`, with exit code 0.

**Cause.** The command and the job that it had loaded shared standard output.

**Fix.** The command points `System.out` at standard error as it starts. Its results never went through `System.out`.

**Test.** `JobLogTest`, and the script of this name.

**Cost.** Whoever read a job's lines from the standard output of `run` or `serve` finds them on standard error. Native code, and a program that a job starts with `inheritIO`, can still write to standard output.
