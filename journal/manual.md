# A manual around tasks

**Problem.** `docs/` had grown to 57,600 words, since each fixed bug added a sentence to its page. A reader who wanted to send a batch met heap fractions, and the benchmark page compared commits with our own targets. The lists of commands and routes were kept by hand.

| option | verdict |
| --- | --- |
| shorten each sentence | [Earlier passes](first-reader.md) had done that. The pages were dense, and not short |
| move the exceptions under "Reference" on each page | [That was the rule](ordering-the-docs.md), and those sections grew without a limit |
| **one task, one example and three failures for each guide** | Chosen. A refusal's own message names the way out, so the manual need not list them all |

Limits and protocols that still hold went to the Javadoc of their packages. Most of the store's protocols were there already. Past measurements and [release notes](release-notes.md) came to this journal. The last long manual is in commit `5f1d79aaa`.

**The reference is generated by a test,** which fails when a page is out of date. Commands come from picocli's annotations, and routes from `openapi.json`. For settings we weighed an enum that all modules read through. A comment beside each read needs no dependency, and the test refuses a variable that has none.

**The cost.** A rare limit is now a search of the Javadoc away. The generated pages take 3,800 words, which is more than the tables that they replace, because they leave out no option.

## Following it as printed

An independent reader who had seen only the manual ran its pages on one machine, before release 0.4.0.

| task | outcome |
| --- | --- |
| the tutorial; a crawl to a query in OpenSearch 2.19.1 | Worked |
| a loop | Worked, but the three arguments of `send` were not explained |
| Iceberg through SQL to Iceberg, with Spark 4.1.2 | Failed twice. Spark's catalog cache kept showing the view from before the change. And the guide's `HADOOP_CONF_DIR` made Spark in that shell look for the lake on HDFS. The guide now starts Spark, in a terminal of its own |
| the reader's own Spark 4.1.2, on YARN and standalone | Worked, but the page ended before the first batch |
| a lost zone, while `wget` filled a watched folder | The reader had to write the commands. Through four losses on two clusters, versions kept coming, and the tables equalled a new store's of the latest fetches |

**A Spark master outside the lost zone ended once,** since Spark gives up a master's lead when its link to ZooKeeper drops. `node` restarts it, and a local cluster does not, so the rehearsal now says so. With both masters and the leader killed, small runs went on.

No test had given `--sql` to a command. `ViewsGuideIT` now runs the guide's job, but not its steps in Spark.
