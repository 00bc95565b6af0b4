# A store writes only to its own folders

## The problem

A store's top folders could be links. `cp -a` keeps a link, so a copy shared `input/` with its original, and its clean-up deleted the original's records.
Each fix marked the linked folder with one more fact about its store: path, inode, the link's time, device, earlier paths, and the length of each log.
Each mark was then beaten, since a block-level clone in its original's place is bit for bit the same store.

## The rule

A store is changed only if all the folders that it makes, down to a log's epochs, are real folders on the file system of the store's directory. A copy or a clone then has its own.
Reading and `backup` need no write, so they are the way out.

| option | why not |
| --- | --- |
| More marks | No mark can differ between a volume and its clone. |
| Refuse links, but allow mounts | A clone of the outer volume, mounted in the same place, gets the same inner mount. |
| Allow a link at `state`, except in a known copy | The first rule did, for derived files on a fast disk. But a clone is no known copy. It deleted its original's tables, and a full run brings back only the newest version's. |
| Look only at the top folders | The first rule did. A clone then wrote its batches into its original's linked `logs/batches`, and those entries named uploads that the original lacked. |

**What is left.** One folder that is bind-mounted into two stores of the same file system is not seen.

**Tests.** The scripts on linked folders began by writing to a linked store, which the rule refuses, so they could no longer test. `PlainCopyTest.aStoreWithALinkedFolderIsOnlyReadAndBackedUp` replaces them: no file appears or goes, whoever the store is.
`a-clone-in-its-originals-place-deletes-its-input` stays, and now makes its link after the first version.

**Cost.** About 330 lines fewer, and no listings before each change of a linked store. A process looks once at each draft, upload and epoch before its first change. Whoever had such a link must move the folder back.

## A folder that is away for a moment

`FolderLog` took an empty listing for proof that an entry had been dropped, and clean-up then deleted that version's table delta. A log always has an epoch, so an empty listing is now an error.
That alone leaves the case in which only the oldest epoch is away. So `VersionLog` also believes that an entry is gone only if the retention log says that its version has expired.
That is 15 lines, and one more read when an entry is missing.
