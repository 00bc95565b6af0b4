# A leader that was split off in a long run took the lead back

**Found by** an independent trial of [the fix before it](a-split-off-leader-keeps-the-lead-while-it-starts-spark.md).

**How it showed.** On S3, the leader lost all links but that to the bucket, 125 s into a run. It resigned after 11 s, and claimed the lead again 20 s later. Another server led only after 281 s. Early in a run, that took 14 s.

**Cause.** A server that has resigned unheard waited 20 s for a challenger. But a challenger gives a busy leader a quarter of its work's age more, up to 30 s, so it lost whenever the run was older than about 80 s.

**Fix.** The wait includes that longest grace.

**Test.** The script `a-leader-split-off-in-a-long-run-takes-the-lead-back`.

**Cost.** If the only challenger dies just as the leader resigns, nobody leads for 50 s, and not for 20.
