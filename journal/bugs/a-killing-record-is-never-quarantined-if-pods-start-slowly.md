# A killing record was never quarantined if pods started slowly

**Found by** an independent trial of the platforms.

**How it showed.** A record killed both executors, and each new pod took 15 s. The leader started one application after another.

**Cause.** An application was given up after 15 s without executors, and its count of deaths went with it.

**Fix.** While it has such a count, it waits three minutes on a shared cluster, and elsewhere three times as long as its first executor took. A new application would wait only one minute, so to carry the count over would gain little.

**Test.** `StartupWaitTest`, and the script of this name, which quarantines the record after 71 s.

**Cost.** On a shared cluster, a leader that loses all executors in a map stage gives up later.
