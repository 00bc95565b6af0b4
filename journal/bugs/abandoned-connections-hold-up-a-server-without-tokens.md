# Abandoned connections held up a server without tokens

**Found by** thread dumps of [a server whose heap had been full](a-record-that-fills-the-heap-in-the-jdk-freezes-the-server.md).

**How it showed.** On an overloaded machine, health checks went unanswered for ten more seconds after the heap was free again.

**Cause.** To learn a connection's user, the server reads the system's tables of sockets, three times each if the client has gone. For lookups it did so on the threads that read all requests.

**Fix.** Until its user is known, a connection's requests go to the pool of threads.

**Test.** `ShortcutHandlerTest`.

**Cost.** Without tokens, the first lookup on a connection wakes one more thread.
