/** One class for each command: its options, what it calls, and how its result reads. */
package dev.deltaforge.cli.command;
