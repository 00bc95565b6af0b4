# Tests from one queue

`.ci/run` took 28 to 44 minutes on 32 cores. Maven ran 31 modules in turn, on at most four JVMs, and most integration classes ran alone, so most cores were idle.

## The design

`qa/test` packages once. Its runner, `qa/runner`, asks JUnit for every test method of every module, and divides the methods into shards: quick classes share a JVM, and a class that takes over two minutes is divided by its methods.
One queue starts the longest shard first. An everyday shard counts as one core, and an integration shard as three. The linters and the Javadoc are entries of the same queue.

- **The POMs stay the one place for a test JVM's options.** The runner reads them from `mvn help:effective-pom`, and refuses a setting that it does not know.
- **Nothing is dropped silently.** A listed method without a result fails the run, and so does a `*Test.java` or `*IT.java` in which JUnit found nothing. That second check caught the runner's own first bug: JUnit lists no methods for a `@ParameterizedClass`, so `SparkRunnerTest` would never have run.
- **Each shard has its own network and process namespace,** so clusters cannot take each other's ports, and daemons end with their test.
- **The runner is Java,** because the README's test command may need only Java and Maven.

## Measurements

| command | cores | minutes | conditions |
| --- | --- | --- | --- |
| `.ci/run`, on the tests of `e6e3e644` | 28 of 32 | 12.0 | one run of 3,385 tests, with no list of slow classes yet, beside other builds at a load of up to 100 |
| `.ci/run` at `cef8443b` | 32 | 7.9 | one run of 3,692 tests in a fresh clone, on an idle machine whose Maven had all libraries; 167 minutes of CPU |

## The long tests

Two runs of `qa/test --long` for 0.5.0 showed two faults of the division.

- **`KilledUpgradeIT` had all eight formats of a method in one shard.** One took 1,205 s, and on a crowded machine it passed the limit of 2,400 s. The class is now `seeded`: each of 16 shards takes one format's crawl or deployment, on a disk and on HDFS. The 32 cases are the same.
- **Random tests that are quick with their everyday seeds started last,** and the last shard ran for 804 s. `qa/runner/seconds` now lists them with the times of all their seeds.

The shards of the quieter run add up to 34 minutes of 32 cores, as the queue counts them, and those that download form a chain of 31 minutes. So no order gets much below 35.

## Ports

Tests found a port by binding port 0 and closing it. Until its server had started, the system could give it to any socket, also within a shard's own network. `FreePorts` picks below the system's range, and holds the UDP port of the same number against other tests.
The occasion was a server of `PlantedBugsIT` that ended at its start, and whose log was deleted. So its cause is unknown, and may as well have been [the class archive](bugs/submit-crashes-on-its-class-archive.md). That failure now quotes the exit code and the log.

## Options that lost

These were reasoned about, and not built.

- **`mvn -T`.** The modules form nearly one chain, so a module's tests wait for those of all the modules before it.
- **One Maven process for each shard.** Maven 3.8 finds a sibling's jar only if it builds the sibling again, or if the jar was installed. The first rewrites jars that other shards are running, and the second shares them between checkouts.
- **Eight fixed shards.** They would need balancing by hand whenever a test is added.
