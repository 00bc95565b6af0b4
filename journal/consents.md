# A consent covers what its refusal named

One 503 made a snapshot need `--confirm`, which also forgot all deletes. A late archive then brought a deleted page back.

An option for each objection was considered and not built: four objections make sixteen kinds of snapshot. Three of them are about what the snapshot deletes, so they share `--confirm`, and the refusal for a failed fetch names the others too.
Forgetting order values changes how later batches are judged, so it has its own option, `--reset-order`. The cost is that `--confirm` alone no longer spares the check of an ordered input's keys.
