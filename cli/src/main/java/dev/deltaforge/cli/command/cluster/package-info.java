/** The commands that describe, start, show and stop a cluster. */
package dev.deltaforge.cli.command.cluster;
