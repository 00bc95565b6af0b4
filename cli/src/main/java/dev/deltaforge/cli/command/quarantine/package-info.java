/** The commands that set input records aside, list them and release them. */
package dev.deltaforge.cli.command.quarantine;
