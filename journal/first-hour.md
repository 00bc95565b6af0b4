# The stumbles of the first hour

[A first use of the new features](first-use.md) at `e80d6dd2` listed 14 stumbles. After the redesign we tried them again, with the tutorial's job and with `webindex`. For 5 and 12 we read the old behaviour in the code.
Tests are in `FirstHourTest` unless the table names another.

| # | the stumble | after the redesign | now |
| --- | --- | --- | --- |
| 1 | `submit --only-new crawl/*` lost a folder | gone with the option | The option is refused as unknown. |
| 2 | A job without its libraries deploys, fails, and blames a record | still there | `init`, `deploy` and the dry run warn. The failure names the class and `--jar`, and no record. |
| 3 | A key function that throws is blamed on the map before it | still there | "the groupBy key function of 'add up' threw". A reducer's value function had the same fault, and is named too. |
| 4 | A failed deployment says that batches stay pending | still there, and on a store it was printed twice | It has its own text, once. `status` and `cancel --deployment` say how to clear it. |
| 5 | `run URL` shows a run's progress, and then "Nothing to do" | still there | It prints the report of the run that it waited for (`AwaitedRunIT`). With `--json` the mode is still `none`. |
| 6 | A poison record's message omits `quarantine` | still there | It ends with the command, quoted for a shell (`TargetContract`). |
| 7 | `run` lacks `--on-poison` | still there | It has it on a store. Through a server it is refused, since the server has its own policy. |
| 8 | `deploy URL` says only "Cannot open" | still there | It says that a server never takes code, and to name the store. |
| 9 | `deploy` needs the class, and one `--jar` for each library | still there | The class defaults to the live one. `--jar` takes a folder, or `lib/*.jar`. |
| 10 | `history` and `deployments` hide a change of job | still there | `history` marks the cutover with its reason. `deployments` shows versions, and which jars or parameters differ. |
| 11 | `rollback --to 0` empties every table unasked | still there | It needs `--confirm`, on a store and through a server (`TargetContract`). |
| 12 | A costly map's outage quotes the input, and not the cause | still there | It gives the number of values and the chain of causes (`CostlyMapsTest`). |
| 13 | `explain` and the dry run disagree on stages and sizes | stages fixed, sizes not: 47.3 kB against 2.0 kB | Both count all that a step saves, which for an input includes its records. |
| 14 | Five small messages | "Mend" was gone, and four were left | Reworded. |

Of the points on the docs, the README now mentions rollback and quarantine. Its paragraph of commit hashes, the time of `mvn verify` and the two meanings of "set aside" had already been put right.

A further pass as a new user found two more. `--pipeline Takings` now suggests `com.example.Takings`, and `status localhost:8080` suggests `http://`, where it used to suggest `init`.

For a refused connection the JDK's `HttpClient` puts the address in no exception, so only the job can add it. `embeddings` now does, and its label kept all 1,552 saved answers of a test store.

## Decisions

**The guard of a rollback counts records, and does not compare keys.** ([This was reversed.](bugs/a-rollback-replaces-every-record-unconfirmed.md)) The guard of a snapshot samples keys. With that rule, undoing a mistaken snapshot would itself
need `--confirm`, since it deletes every key that the mistake brought. Counts also need no segment to be read. The price is that a rollback to an input of
the same size with other keys passes, and that can be rolled back in turn. The check runs where an unconfirmed rollback takes its place in the log, so
it sees the input that the rollback will replace, and a repeated id is still a duplicate. The load of the fault tests needed no change: its snapshots keep nine in ten of its 800 pages,
and its client already repeats a refused rollback with `confirm=true`.

**A missing library is a warning.** We follow the job's bytecode from `define`, as the check for changed JVM settings does, and report calls from its own classes
to classes that no jar has. A call that can be reached may never be made, so a refusal could stop a job that works today. A library that lacks another library
is found only when the run fails, because libraries often have optional dependencies.

**`--jar` takes further arguments only while they are files that end in `.jar`.** To let it take any number would have broken `deploy --jar a.jar store`.

**`deploy` without `--jar` is refused for a user's job,** and names the paths that the live job came from. To read those paths again would deploy whatever lies there now.

**A deployment's failure is a run's failure less two sentences.** The engine's operators do not know whether they work for a run or for a build, and should not.
So `DeploymentReport.Failure` drops what is true only of a run.

**A wrong guess:** we first hid the second copy of a failed deployment in the text of `status`. The test then showed that copy coming back, as "The last run failed",
once the live job was deployed again. Now it is not recorded.

## What an independent review found

- **A missing class still blamed a record if another exception wrapped it,** as a future or `Class.forName` does, and `--on-poison quarantine` then applied. We now look through the causes.
  The price is that a record which itself names an absent class stops the run and must be quarantined by hand. We prefer that to publishing without sound records.
  A class whose initializer had failed was never quarantined, but its message advised deleting a record.
- **A folder with `tally-1.jar` and `tally-2.jar` deployed the old build without a word.** It now warns. It does not refuse, because putting a patched class first is a fair use.
- **`deploy` without `--pipeline` dropped the live job's parameters,** although it reads as "the same job with these jars". It is now refused unless each is given again.

## `tryMap` and a wrapped missing class

A plain map now stops the run for one, and we considered the same for `tryMap`. But a row is retracted by calling the function again, and the function cannot tell a retraction from an insertion.
A store that already holds such a failure could then neither correct nor delete its record in an incremental run. And a job that looks up classes which its records name expects just these failures.
So the rule stayed at first. [It has since been changed](bugs/trymap-publishes-a-missing-library.md), because it published a fault of the installation as the records' own.

## A test of restarts that was covered by chance

`RandomPipelinesTest` demanded that some restart of its 16 seeds turn into a full run, and sometimes none did. We first suspected measured processor time, and the new steps of the generator. It was neither.
Just one of the 192 runs was such a case, and the seed does not settle it: each store draws a secret that salts its fingerprints, and tasks race to stop a stage.
One restart more or less then shifts all the shards and thresholds that the test draws afterwards.

| seed 4, repeated | version 11 restarts as a full run |
| --- | --- |
| as it was | 29 of 39 |
| on one thread | 19 of 25 |
| on one thread, with a fixed secret | 22 of 22 |

The engine is not at fault. Over 80 other seeds, 12 of 960 runs restart as full ones, against 8 before the redesign.
The test keeps its seeds and its comparisons with a rerun. The demand has moved to `RestartedPipelinesTest`, which forces both kinds of restart for every seed.
