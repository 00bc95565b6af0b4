# Starting a project from the archive

This page was written after the command, from its code and its commit, `6fc0169d`.

## The problem

In a trial as a new user, the archive was not enough to write a job. After `mvn install:install-file` of the API's jar, the build failed for lack of the parent POM.
The archive had no test kit and no docs, and the tutorial needed a checkout.

## What was decided

The archive holds a small Maven repository with the API, the test kit and their POMs. `deltaforge new DIR` copies that repository into a project with a job and its test, so the project builds on a machine that has no DeltaForge.
The price is that the project holds jars, which must be replaced at an upgrade. The commit added 334 lines and removed 84.

| option | why not |
| --- | --- |
| Install the jars in `~/.m2` | The trial began so. Each colleague and each build machine would have to repeat it. |
| Name the archive's folder in the POM | The project would build only where the archive lies at that path. |
| A Maven archetype | An archetype must come from a repository too, and DeltaForge is in none. |

`TutorialIT` builds the project with a Maven repository that has nothing of ours. It also builds one in a folder with an accent and a space, since Maven 3.8 misreads such a path if it is percent-encoded.
