# Workers as full as Kestrel's

**The question.** Each of Kestrel's workers holds 3.3 million pages. Does a tick stay within 20 s when a worker's state no longer fits its memory, and the store is on other machines?
And what does a read cost when the tables are ten times a server's memory? One machine cannot say, since its page cache would hold everything.
