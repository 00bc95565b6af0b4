# `tryMap` leaves a counter wrong for good (open)

**Found by** the author of [the fix for buffers](trymap-after-a-reducer-leaves-a-buffer-in-the-next-row.md).

**How it shows.** A function raises a static depth, and lowers it when it succeeds. One row throws, and all later rows are published one level too deep.

**Cause.** The classes stay after an exception that is collected, and two calls in them agree. For the same reason nothing notices a buffer that a plain `map` empties, or one behind a reducer whose rows cannot be saved, and so are tried once.

**Why it is open.** A dirty field looks like a sound cache, or a buffer that is reset before use. Only classes loaded afresh after each exception would be safe. A sound job with a model and many bad rows would then never finish, and tasks beside it would be repeated each time.

**Test.** The script of this name, as an expected failure.
