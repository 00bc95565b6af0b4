# Format 9

## The problem

Independent trials of 0.4.0 showed bugs whose fixes need new stored facts, and other messages between the leader and its workers.
A process of 0.4.0 beside a new one would also go on following the rules that the fixes replace.

## What was decided

As for [format 7](format-7.md), the number rises once for all these fixes, the layout stays, and each new fact is an optional field. The protocol's number rises with it.
The rules by which files are read get the number 9 too, since some web archives now give other records. So a repeat of a batch that 0.4.0 accepted is still known as a repeat.

Raising the number alone would have caused a bug. A backup into a bucket drew a file prefix only for a store of the current format, so that an earlier release could read its backup.
A backup of format 8 would then have lost its prefix, and with it the protection from a frozen clean-up. It now asks for format 8 by name.

## The fixtures

The archives of format 8 had been written by a build from before the release's last commits. They were written again by `5413ee671`.
