# Late copies of requests

A client leaves a frozen server after 5.5 s, but its request stays in that server's socket. Batches had ids. Independent trials showed reloads, skips, removals and takeovers acting again when the server woke.

| option | verdict |
| --- | --- |
| An id for each request, kept in the registry | Each commit repeats the registry, so the list must be bounded, and an older copy acts again. It also misses the operator who interrupts a command and gives it anew, under another id. |
| Ids in the batch log, which keeps them for ever | Not atomic with a change of the registry, and it has the second fault too. |
| A server drops what waited while it was frozen | It misses a copy that a proxy held. |
| **A request names the revision that it has seen** | Chosen. It needs one number for each name. Forgetting a name only raises a floor, which refuses more. |

A request without a revision acts only on a name without a past. A stale one that would change nothing succeeds, so a repeat needs no id. A refusal takes a revision too.
A consumer's step forward is dated by its version, so following a table costs no more than before.

A sync takes several commits, and a new leader may have to finish it. So the registry keeps its id until it is spent, and the batch that carries it out has that id.
A source's position would not do as the condition, since a busy source leaves it before the request arrives.

A takeover's refusal is kept under its paths and its call. The first build also saved the files that the refused late copy found, and so refused the operator's corrected call. `LateCopiesTest` caught that.
A takeover without `call` that comes before its file is thus refused for good, which 0.3.0 let pass on a repeat. Exempting it was tried and undone: the repeat and a late copy have the same bytes, and in that test the copy replaced a newer batch.

Cancelling a run [names the last one that had begun](bugs/a-late-cancel-stops-a-later-run.md).

## Late commits of sources

A source checks the registry, its order and its files, and then commits to the batch log. A freeze between the two outlived any answer. So the batch log has a *fence* for each source. A batch reads it before its last checks, and is accepted only under that value. Whoever ends an order or removes a source raises it before answering, and so does each sync and new leader before reading.

| option, reasoned about and not built | why not |
| --- | --- |
| An empty batch that moves the position to itself | It makes a version, needs a position where there is none, and is refused by a store that still follows another. |
| The upload fence | It would refuse every producer's staged files. |
| Read the fence when the read begins | A `source sync` each minute would keep a long reload from ever committing. |
