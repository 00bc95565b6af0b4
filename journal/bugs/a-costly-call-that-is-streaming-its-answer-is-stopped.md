# A costly call that was streaming its answer was stopped

**Found by** an independent trial of deadlines.

**How it showed.** With `HttpClient.send` and a byte each second, the run failed after 45 budgets.

**Cause.** Only the calling thread's CPU time counted, and that client reads on its own threads.

**Fix.** The workers of the module's `HttpClient`s count too. Counting all the job's threads would bring back the hang, since an idle selector wakes every 3 s. The upgrade note now gives the limit in budgets.

**Test.** `SilentCallIT.soIsOneWhoseAnswerTricklesInOnTheThreadsOfItsClient`.

**Cost.** While other calls of the module get replies that way, a silent one is not late. Other clients that read on threads of their own still have the limit.
