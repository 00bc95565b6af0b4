# A crowd of uploads took all threads

**Found by** an independent trial of the limits.

**How it showed.** With 300 threads allowed, 400 uploads at once ended the worker. No other could start while the server kept its idle threads, so uploads and runs failed for at least half a minute after the crowd had left. Most uploads got a 500 with the code `BAD_USAGE`, though their requests were still in the queue. At full capacity the two JVMs had 6,700 threads, and systemd's usual limit is 4,915. A server of 128 MB ran out of heap under 4,000 clients.

**Cause.** The limits on requests were the same under any limit on threads, and for any heap.

**Fix.** `ThreadLimit` reads the user's limit and those of the enclosing cgroups, and allows a thread for each 64 KB of heap. The listener's pool fits that, and each kind of request gives up the same share of its capacity, so that none can starve another. A failure of Jetty itself is a 503. With 300 threads, 4,000 clients now get 200 or 429, and the server stays at 172 threads.

**Test.** `RequestLimitersTest` and `ThreadLimitTest`. The 503 has none.

**Cost.** Under a limit of 4,915, a server takes about 900 uploads at once in place of 2,048, and with 256 MB about 750. Other processes under the same limit are not counted, nor is a limit that a container cannot see.
