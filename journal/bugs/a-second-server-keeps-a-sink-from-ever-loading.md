# A second server kept a sink from ever loading

**Found by** an independent trial of the sinks.

**How it showed.** Each of two leading servers ended the other's load, for as long as they ran.

**Cause.** A failed step was tried again within 8 s, and a new step always overtakes.

**Fix.** A server whose step was overtaken twice [waits for its rival](lost-races-pause-a-sink-for-an-hour.md). It learns that from the next checkpoint that it reads. A first try went by the failure's code, but OpenSearch answers an overtaken load with a 404.

**Test.** `qa/defects/sinks/a-second-server-keeps-a-sink-from-ever-loading.py`, since it takes real processes.

**Cost.** A rival that dies leaves the sink idle for 15 s.
