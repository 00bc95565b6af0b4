# What a first user met

Before the release, an independent review used the product from its documents alone: as a user who is not root, in a fresh
clone, with an empty Maven cache, and with only Java 17, Maven, git and a minimal Debian's commands on the path.

## Mistakes that were not refused

Each of these succeeded, and did something other than what was meant. All have a test now.

| the slip | what happened |
| --- | --- |
| `?verison=7`, `?keys=a`, `?snapshots=true` | the newest version, the whole table, a batch that deleted nothing |
| `init "$STORE"` with the variable unset | a store in the current folder |
| `generate` into an earlier crawl's folder, with fewer files | one batch with pages of both crawls |
| `cluster up --every 5x` | it began to start daemons, since only the servers read the schedule |
| an input with a field called `deleted` | a record in which it is true was taken for a delete (found by reading, not by use) |

For query parameters there were three options. None was measured, since the check is one small lookup for each request.

| option | why not, or why |
| --- | --- |
| Refuse only a name that resembles a real one | It allows tracing parameters, but whether a slip is caught would depend on an edit distance. |
| Have each route list its parameters | A second list beside `openapi.json`, to be kept equal to it. |
| **Refuse all that `openapi.json` does not list** | Chosen. The description cannot fall behind, and an older server says that it lacks an option instead of ignoring it. Pages, `/healthz` and `/metrics` take any query. |

## The runbook

Seven `node` processes on one machine stood in for three control machines and four workers. A worker and each control machine
in turn was killed and given an empty disk; a worker was added and retired; a backup was restored under another name.
`verify` agreed after each replacement, the addition and the restore.

One step could not be followed: "wait until HDFS has three replicas of everything again". Nothing showed that, and
`cluster status` said "Healthy" 4 s after a worker came back empty. When the count was added, it showed 87 blocks still being
copied at that moment. It does not affect `healthy`: `cluster up` waits for that, and the cluster works meanwhile.

## Alerts

In Prometheus 2.42 all rules loaded. But each read a server's own metrics, so with every server down none could fire. There is
now one on `up`. With two of three control machines stopped, it had fired after 90 s, and those for no leader and no storage were pending.

## Tests

`mvn verify` failed in one place, where a fault test ran `ps`, which a minimal Debian lacks. It now reads `/proc`.
A benchmark with tiny batches then met a real bug: a batch with two empty files was refused by the servers, because their
receipts were equal. A receipt now has a random part.

At `11e0e87`, on 6 cores of a shared virtual machine, `./deltaforge demo` took 54 s with an empty Maven cache, and `mvn test`
5 min 21 s. With the machine's load at 150 to 220, `mvn test` had taken 16 minutes.

## Once more, before the release

At `517ca37` the whole of `mvn verify` passed in one run, as a user who is not root, with an empty Maven cache, and only Java 17, Maven,
git and a shell's base tools on the path. It took 43 minutes on 4 cores of a virtual machine, which also ran the rest of this check.

The runbook was followed on seven hosts in network namespaces: a worker added, replaced and retired, each control machine replaced by an
empty one, and a backup restored. `verify` passed after each step. A replaced control machine was healthy in 21 to 29 s.

| what did not work as written | now |
| --- | --- |
| `cluster status` gave paths on this machine as the folders and logs of other machines' daemons | it gives none |
| the first example of the HTTP API read a table before the first run had made it | it waits for the run |
| a PKCS #12 trust store from `keytool` trusts nobody without its password | the page names both settings |
| in a copy without `state/`, a plain `run` had nothing to do, and reads failed | the runbook says `--mode full` |
| the baseline's command timed out on our own cluster, whose secret it lacks | the page points to the script that passes it |
| `init store`, in the checkout, made its store inside the module of that name, as `init` takes a folder that has other files | the example says `index` |
