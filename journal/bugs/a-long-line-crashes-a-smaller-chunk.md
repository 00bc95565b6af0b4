# A page of a few megabytes crashed `submit`

**Found by** an independent trial of uploads.

**How it showed.** A sound folder with a page of 7 MB failed with an `ArrayIndexOutOfBoundsException`, now and then.

**Cause.** Chunks have 6 MiB while the threads are busy, and 2 MiB once they are free. The start of a long line was copied from the larger array into the smaller.

**Fix.** A chunk is at least as large as what is carried into it. A long line also ends its chunk, so the next line has the whole limit for itself.

**Test.** `LineChunkerTest`.

**Cost.** None.
