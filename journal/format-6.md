# Format 6

## The problem

Formats 2 to 5 each raised the number for one or two fields. Each also kept a way to work beside the release before it: a pin kept the
format of the entry before it, and a refusal was sometimes left out of the log. That second exception lost accepted batches.
Several planned features need more fields, and none of them should need another migration.

## What was decided

- **Two releases never share a store.** The first commit to any log raises the format, in one place, `FormatUpgrade`.
- **The format grows by optional fields,** and a reader refuses what it does not know. JSON entries did that already, though with a parser's
  error. A version's binary body did not: bytes after the blob files were ignored, so a cleaner would have deleted the files that they named.
- **A version has a random id.** Older versions take the `writer` of their entry, which is as random and which backups keep.

| option | why not |
| --- | --- |
| Lists of required features, as in Delta Lake's `readerFeatures` | They repeat what the presence of a field says, and a writer can forget them. |
| Use `writer` as the id of new versions too | The log chooses it inside `append`, so a version would differ before and after its commit. |
| Raise the format by replacing `logs/charter` | That can undo a copy's jump in version numbers, which is saved in the same file. A running server never reads the file again. |
| Look at the deployment log before each process's first commit | Tried. The look lies between reading the head and appending, and `RollbackTest` showed a writer losing a race that it used to win. Now a log that has shown an entry of format 6 needs no look. |

The price: an `export` or `verify` by this release pins a version, and so upgrades the store.

## Where later fields go

None of these is written or read yet. The rule for each is that its absence means what entries mean today, and that whatever clean-up must know is in a summary.

| feature | place | design |
| --- | --- | --- |
| Sources' positions (built) | batch: `source {name, from, to}`; batch summary: `positions`; report and rollback: `sources` | Each entry carries every source's last `to` forward, and the committer checks `from` against it. A position is a small map of texts, and may name a Z-set under `ids/`. A rollback sets `paused` there. [Why](sources.md). |
| Consumers and connectors (built) | retention log: `registry` | Without it there are none. It shares an entry with the fence, so a consumer either holds the fence back or sees it. |
| Batches over several inputs (built) | part: `input`; batch and receipt: `content` | Such a batch has an empty `input`. Its content lists each input's own, which made the planned `snapshots` and `inputs` needless. [Why](several-inputs.md). |
| Checks (built) | deployment log: `holds`; note `lasting/checks`; report: `last_batches` | Without them nothing is held, and only the newest version's sizes count. |
| Packed uploads (built) | batch summary: `packs` | For each pack, how many of the entry's batches name it. Parts do not change. A pack's name has the number of its members, and it goes once that many are published, or it is behind the upload fence and none is pending. |
| Markers for unchanged bodies | part: `markers {basis, count, bytes}`; batch summary: `oldest_basis`, `basis_fence` | [Built](markers.md). A marker is an upsert whose row of the index has a negative weight, so readers of keys and stamps did not change. A cleaner commits the fence, and then keeps the oldest basis of all pending entries. |
| Split manifests | version's body: section `manifests` | Built, [by age and not by range](manifests.md): the path, size and checksum of each immutable file in the layout of a body, and a bitmap of its removed items. All lie under `input/`. The note `dead bytes` became many small ones. |
| A version names a range of batches | version's summary: `first_batch`, without `batch_ids`; archive: `numbered` | Built. The range ends at `input_version`. The archive of ids has a further Z-set, by number, of all that format 6 archives. |
| Early cutoff (built) | a row of the fingerprints: 8 more bytes before its output hash | The row's length tells. Without them, all maps of a changed record run. |
| Slow hosts (built) | note `lasting/slow hosts` | Without it no host is slow. |
| Another kind of log | charter: `log` | It names the protocol and the prefix of the logs. Without it they are folders under `logs/`. |
