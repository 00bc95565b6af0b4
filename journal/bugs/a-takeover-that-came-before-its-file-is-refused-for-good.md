# A takeover that came before its file is refused for good

**Found by** an independent trial of the fixes for [late copies](../late-copies.md). It is open.

**How it showed.** A takeover without `call` got 404, since its file was not there yet. With the file in place, the same request was refused.

**Cause.** The request names only paths. Take two histories:

1. The request gets 404, the file is written, and the producer repeats the request.
2. The request gets 404, and the producer gives up. A file is written there for another batch, and a frozen server wakes with a copy of the request.

The server sees the same bytes, log and files in both. It should accept the first and must refuse the second, so no rule gets both right. Refusing loses nothing, and its message names the way on: a new `call` or id.

| option | why not |
| --- | --- |
| Keep no refusal for a missing file | Built and undone: the copy replaced a newer batch. |
| Accept if no batch has come since the refusal | Not built. The copy would still take files that nobody offered, such as half of a folder as a snapshot. On a busy store it would help nobody. |
| Tell the two apart by their connection or time of arrival | Not built. A proxy can hold a copy, and deliver it on a new connection. |

**Test.** `qa/defects/inbox/a-takeover-that-came-before-its-file-is-refused-for-good.py` shows the first history, and `LateCopiesTest` holds the second.
