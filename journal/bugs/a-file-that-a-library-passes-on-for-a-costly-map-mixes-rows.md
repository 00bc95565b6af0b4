# A file that a library passes on for a costly map mixes rows (open)

**Found by** the fix of [a file that is handed on from afar](a-file-that-a-costly-map-hands-on-from-afar-mixes-rows.md), as what that leaves.

**How it showed.** A costly function gives a file's content to a library's method, which calls another that keeps it for a step. After an edit a version has rows of both.

**Cause.** Values are followed into the methods of a library that the job calls, but no further.

**Fix.** Open. A library's buffers, pools and caches are static fields that both a step and a function reach, and bytecode does not tell them from a registry. To follow all calls would make the token of any client that shares a library with a step cause full runs.

**Test.** The script is expected to fail.

**Cost.** None.
