# A short outage silenced a source four times as long

**Found by** an independent trial of the sources.

**How it showed.** After a broker had been frozen for 22 s, a message took 75 s, with a healthy status.

**Cause.** A source rested four times as long as its last look had taken, waiting included.

**Fix.** The rest goes by the quickest of the last 16 looks. A thread's CPU time would have missed the work of a listing on HDFS or S3.

**Test.** `RestsTest` for the rule, and `qa/defects/sources/a-short-outage-silences-a-source-four-times-as-long.py` for its use by a source.

**Cost.** A large folder is listed 16 times at the usual pace before the source slows down.
