# Too long a job was accepted, and never ran

**Found by** an independent trial of the core.

**How it showed.** `init` and `submit` took a job of over 256 stages, and every run exited 2.

**Cause.** Only the planner knows the limit, and `init` did not plan.

**Fix.** `init` and `deploy` plan the job before they change anything.

**Test.** `TooLongJobTest`.

**Cost.** One more plan for each deployment.
