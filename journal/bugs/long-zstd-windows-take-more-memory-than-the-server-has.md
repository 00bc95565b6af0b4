# Long zstd windows took more memory than the server had

**Found by** an independent trial of the journal's leads.

**How it showed.** 44 uploads of 400 KB with the window of `zstd --long` took a server for a container of 4 GiB to 4.4 GiB or more.

**Cause.** Each window has 128 MiB outside the heap, and only a single window had a limit.

**Fix.** `ZstdHeaders` learns each frame's window, and `ZstdWindows` takes those over 8 MiB from [a budget of the process](../memory-shares.md). That covers uploads, files and runs. The same uploads now all succeed within 2.1 GiB.

**Test.** `UnzstdTest`, and `qa/defects/memory/long-zstd-windows-take-more-memory-than-the-server-has.py`.

**Cost.** Under 768 MiB of heap, files with such windows are read one at a time. An upload that has waited for 60 s gets 429.
