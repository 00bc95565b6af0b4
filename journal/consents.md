# A consent covers what its refusal named

One 503 made a snapshot need `--confirm`, which also forgot all deletes. A late archive then brought a deleted page back.

An option for each objection was considered and not built: four objections make sixteen kinds of snapshot. Three of them are about what the snapshot deletes, so they share `--confirm`, and the refusal for a failed fetch names the others too.
Forgetting order values changes how later batches are judged, so it has its own option, `--reset-order`. The cost is that `--confirm` alone no longer spares the check of an ordered input's keys.
That check answers 503 after 20 tries if refetches keep changing those keys, and is quadratic for a dump that changes most order values. Nothing is lost by that, and the answer names both options.

## Revisits that cannot be compared

They used to be accepted and listed, so a producer that ignored the answer kept a stale page. Now they need `--skip-revisits` like those that differ.
With that option the list was completed after the commit, where a crash lost the URLs that a racing batch had added. It is now a precondition of the commit, so such a batch can get the same 503.
