# A campaign waited for a server whose worker it had killed

**Found by** an independent reader of the fault tests, in `local-noisy` with seed 1. The bug is the harness's, not the product's.

**How it showed.** After "crash at mkdir" no further fault came, while that server went on publishing. The wait for its end lasts four minutes, and then breaks `SERVED`. The run was ended by hand before that.

**Cause.** `strace -f` also follows the worker that a server starts meanwhile, as it does after a poison page. That worker made the call and was killed. The harness took any "killed by SIGKILL" for the server's.

**Fix.** `Steps.crashAt` counts the fault only if the trace has the end of the server's own process. The signals that it sends are the same.

**Test.** None of its own. With the same seed, the same step was reported as not counting in both later runs, and other crashes still counted.

**Cost.** None. A worker that is already running is still never struck at a system call.
