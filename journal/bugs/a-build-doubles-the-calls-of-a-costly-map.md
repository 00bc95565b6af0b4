# A build doubled the calls that a costly map made at once

**Found by** an independent trial of the clients' record.

**How it showed.** With `concurrency(2)`, the service had four calls at once during a deployment.

**Cause.** Each run shared the limit among its own tasks, and a build is a run of its own.

**Fix.** `CallShare` gives a build's wave half of the limit, and a run's wave what is left. With a limit of one they take turns.

**Test.** `CallShareTest`.

**Cost.** A build's calls take twice as long. With a limit of one, a run may wait for one task of the build. The shares hold within the leader's process.
