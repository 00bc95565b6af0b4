# Finishing the console

[A first user](first-use.md) found that the console drew the engine's operators and not their job. Of `webindex`'s four tables, two were missing and one was off the screen at 1,300 px.
No failed run was listed, the page was 477 px wide on a phone of 390, and nothing had a link or a button.

**The job comes from the author's graph.** Hiding operators in the browser could not have worked, because totals that are published unchanged have no operator for their table.
So `explain` gained `job`, a walk over the API's nodes, in which each input, step and table names its operators. `webindex` takes 5 columns there, and 10 as operators.
A graph never scrolls sideways. At first one that did not fit ran downwards, without lines, and a job of 24 steps was taller than the window at 1,400 px. Now only a phone gets that.
Elsewhere the columns wrap as text does, and the lines return between the rows. All lines from one step share a lane, since in that job most steps read the input.

We first showed rows in and out of each step. But an operator counts a row once for each step that it sends it to, so the join in `orders` read "3 → 9" for three rows.
The author's view now gives only the changes that reached a step, at its busiest operator.

**Failed runs are files in the store.** We considered three places, and built only the last:

| place | survives | why not |
| --- | --- | --- |
| the leader's announcement | a change of leader, but not the restart of a single server | it is sent again with each report of progress, and 20 messages may take 320 kB |
| a new log in the store | both | it changes the store's format, for notes on which nothing depends |
| a file for each, under `failed-runs/` | both | chosen |

A thread of its own writes them, because the storage may be what failed, and a leader must not wait for it before it steps down. A retry that fails in the same way replaces its note.
Otherwise ten minutes of retries would push out all the others.

**The failed step** is that of the record at fault. If there is none, it is read from the first words of the message, since an exception crosses processes and is stored as a code and a message.
Only the start of the message counts. The rest may quote a record, and the read token is shown the step.

**The address is in the fragment,** so the server needs no new route, and a key reaches no proxy's log when the page loads. A link to a table is completed with its version, so a copy of it shows the same rows.

**The buttons needed no new defence.** A token travels in a header, which another site cannot set, and a server without tokens already refused other origins. A test now posts from a foreign page in a real browser.

## What an independent review changed

- Two rows of a table without a key were shown as one changed row, even if one had pushed the other out of a top 2. They are now paired only if the table has one row.
- An `aggregate` of two reducers was drawn as three steps, and a changed map was shown whole, twice.
- No step was marked when the heap ran out, or when its name held `' `, as in "the users' orders". A test now builds each of those messages with the engine's own code, so its wording cannot drift unseen.
  To carry the step as a field would have changed every place where a failure crosses a process or is stored.
- Nothing deleted the hidden file that a failed write may leave in `failed-runs/`, and a newest note that could not be read stopped all later ones.
